#include "server/admin/repository_routes.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "git/ref_name.h"
#include "replication/model/deleted_repositories.h"
#include "replication/model/entry_deletions.h"
#include "replication/model/refs.h"
#include "server/http/json_body.h"
#include "util/text.h"

namespace weir::server {
namespace {

using replication::Replica;

// Accepts a short or a full branch name, and returns the full one.
std::string parse_branch_name(const std::string& name) {
  std::string full_name = name.starts_with("refs/") ? name : "refs/heads/" + name;
  git::check_ref_name(full_name);
  return full_name;
}

nlohmann::json describe_repository(RepositoryRegistry& registry, const replication::State& state,
                                   replication::RepositoryId id) {
  const replication::RepositoryRecord record = get_repository(state, id);
  const SegmentTotals segments = registry.get_known_repository(id)->count_segments(state);
  uint64_t ref_count = 0;
  visit_refs(state, id, "", [&](std::string_view, const replication::RefRecord&) { ++ref_count; });
  return {{"id", id},
          {"name", record.name},
          {"object_format", git::to_string(record.hash_algorithm)},
          {"default_branch", get_head_branch(state, record)},
          {"is_default_branch_set", record.is_default_branch_final},
          {"ref_count", ref_count},
          {"segment_count", segments.count},
          {"size_bytes", segments.size_bytes},
          {"deleted_bytes", replication::get_deleted_bytes(state, id)},
          {"epoch", record.epoch},
          {"is_sweeping", record.is_sweeping}};
}

replication::RepositoryId get_repository_id(Replica& replica, const net::Request& request) {
  return get_repository(*replica.read_current_state(), request.get_parameter("repository")).id;
}

void create_repository(RepositoryRegistry& registry, net::Request& request,
                       net::Response& response) {
  Replica& replica = registry.get_replica();
  const nlohmann::json body = read_json_object(request);
  const std::optional<std::string> branch = find_string_field(body, "default_branch");
  const replication::CreateRepository command{
      .name = get_string_field(body, "name"),
      .hash_algorithm =
          git::parse_hash_algorithm(find_string_field(body, "object_format").value_or("sha1")),
      .default_branch = branch ? parse_branch_name(*branch) : ""};
  replication::check_repository_name(command.name);
  const replication::RepositoryRecord record = replica.submit(command);
  response.may_have_effect = true;
  spdlog::info("{} created repository {}", quote_text(request.identity), record.name);
  send_json(response, describe_repository(registry, *replica.get_state(), record.id));
}

void list_repositories(RepositoryRegistry& registry, net::Request& /*request*/,
                       net::Response& response) {
  Replica& replica = registry.get_replica();
  const replication::StatePtr state = replica.read_current_state();
  nlohmann::json deleted = nlohmann::json::array();
  for (const proto::RepositoryDeletion& deletion : list_repository_deletions(*state)) {
    deleted.push_back(describe_repository(registry, *state, deletion.repository_id()));
    deleted.back().update(
        {{"deleted_by", deletion.identity()}, {"deletion_unix_time", deletion.unix_time()}});
  }
  send_json(response, {{"repositories", describe_repositories(registry, *state)},
                       {"deleted_repositories", deleted}});
}

void show_repository(RepositoryRegistry& registry, net::Request& request, net::Response& response) {
  Replica& replica = registry.get_replica();
  const replication::RepositoryId id = get_repository_id(replica, request);
  send_json(response, describe_repository(registry, *replica.get_state(), id));
}

void set_default_branch(RepositoryRegistry& registry, net::Request& request,
                        net::Response& response) {
  Replica& replica = registry.get_replica();
  const std::string branch =
      parse_branch_name(get_string_field(read_json_object(request), "default_branch"));
  const replication::RepositoryId id = get_repository_id(replica, request);
  // Otherwise a mistyped name would end the protection of the present default branch.
  if (const auto state = replica.get_state();
      has_refs(*state, id) && !find_ref(*state, id, branch)) {
    throw Error(ErrorCode::not_found, "branch {} does not exist; push it first",
                quote_text(branch));
  }
  replica.submit(replication::SetDefaultBranch{id, branch});
  response.may_have_effect = true;
  send_json(response, describe_repository(registry, *replica.get_state(), id));
}

void delete_repository(RepositoryRegistry& registry, net::Request& request,
                       net::Response& response) {
  Replica& replica = registry.get_replica();
  replication::DeleteRepository command;
  command.deletion.set_repository_id(get_repository_id(replica, request));
  command.deletion.set_identity(request.identity);
  command.deletion.set_unix_time(get_unix_time());
  replica.submit(command);
  const std::string& name = request.get_parameter("repository");
  spdlog::info("{} deleted repository {}", quote_text(request.identity), name);
  send_json(response, {{"name", name},
                       {"id", command.deletion.repository_id()},
                       {"retention_ms", replica.get_retention().count()}});
}

// The deleted repository with the request's {name}. The parameter `id` chooses among several.
replication::RepositoryId get_deleted_repository_id(Replica& replica, const net::Request& request) {
  const std::string& name = request.get_parameter("name");
  const replication::StatePtr state = replica.read_current_state();
  std::vector<replication::RepositoryId> ids;
  for (const proto::RepositoryDeletion& deletion : list_repository_deletions(*state)) {
    const replication::RepositoryId id = deletion.repository_id();
    if (get_repository(*state, id).name == name &&
        (!request.parameters.contains("id") || request.get_unsigned_parameter("id") == id)) {
      ids.push_back(id);
    }
  }
  if (ids.empty()) {
    throw Error(ErrorCode::not_found, "there is no such deleted repository {}{}", quote_text(name),
                find_repository(*state, name) ? "; a repository of that name is in use" : "");
  }
  if (ids.size() > 1) {
    throw Error(ErrorCode::conflict, "the deleted repositories {} are all named {}; give the id",
                fmt::join(ids, ", "), quote_text(name));
  }
  return ids.front();
}

void restore_repository(RepositoryRegistry& registry, net::Request& request,
                        net::Response& response) {
  Replica& replica = registry.get_replica();
  const replication::RepositoryId id = get_deleted_repository_id(replica, request);
  replication::UndeleteRepository command;
  command.restoration.set_repository_id(id);
  replica.submit(command);
  response.may_have_effect = true;
  spdlog::info("{} restored repository {}", quote_text(request.identity),
               request.get_parameter("name"));
  send_json(response, describe_repository(registry, *replica.get_state(), id));
}

void erase_repository(RepositoryRegistry& registry, net::Request& request,
                      net::Response& response) {
  Replica& replica = registry.get_replica();
  replica.submit(replication::EraseRepository{get_deleted_repository_id(replica, request)});
  const std::string& name = request.get_parameter("name");
  spdlog::info("{} erased repository {}", quote_text(request.identity), name);
  send_json(response, {{"name", name}});
}

}  // namespace

nlohmann::json describe_repositories(RepositoryRegistry& registry,
                                     const replication::State& state) {
  nlohmann::json repositories = nlohmann::json::array();
  for (const replication::RepositoryRecord& record : replication::list_repositories(state)) {
    if (!is_repository_deleted(state, record.id)) {
      repositories.push_back(describe_repository(registry, state, record.id));
    }
  }
  return repositories;
}

void register_repository_routes(Router& router, RepositoryRegistry& repositories) {
  const auto add_route = [&](std::string method, std::string_view path, auto* handler) {
    router.add_route({std::move(method), fmt::format("/admin/v1/{}", path), Access::admin,
                      std::bind_front(handler, std::ref(repositories))});
  };
  add_route("POST", "repositories", create_repository);
  add_route("GET", "repositories", list_repositories);
  add_route("GET", "repositories/{repository}", show_repository);
  add_route("DELETE", "repositories/{repository}", delete_repository);
  add_route("PUT", "repositories/{repository}/default-branch", set_default_branch);
  // With no {repository}, these need admin scope on the cluster.
  add_route("POST", "deleted-repositories/{name}/restore", restore_repository);
  add_route("DELETE", "deleted-repositories/{name}", erase_repository);
}

}  // namespace weir::server
