#include "server/admin/repository_routes.h"

#include <spdlog/spdlog.h>

#include "git/ref_name.h"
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

nlohmann::json describe_repository(const replication::State& state, replication::RepositoryId id) {
  const replication::Repository record = get_repository(state, id);
  const std::vector<replication::Segment> segments = list_segments(state, id);
  uint64_t size_bytes = 0;
  for (const replication::Segment& segment : segments) {
    size_bytes += segment.size_bytes;
  }
  uint64_t ref_count = 0;
  visit_refs(state, id, "", [&](std::string_view, const replication::Ref&) { ++ref_count; });
  return {{"id", id},
          {"name", record.name},
          {"object_format", git::to_string(record.hash_algorithm)},
          {"default_branch", get_head_branch(state, record)},
          {"ref_count", ref_count},
          {"segment_count", segments.size()},
          {"size_bytes", size_bytes},
          {"epoch", record.epoch},
          {"is_sweeping", record.is_sweeping}};
}

replication::RepositoryId get_repository_id(Replica& replica, const net::Request& request) {
  return get_repository(*replica.read_current_state(), request.get_parameter("repository")).id;
}

void create_repository(Replica& replica, net::Request& request, net::Response& response) {
  const nlohmann::json body = read_json_object(request);
  const std::optional<std::string> branch = find_string_field(body, "default_branch");
  const replication::CreateRepository command{
      .name = get_string_field(body, "name"),
      .hash_algorithm =
          git::parse_hash_algorithm(find_string_field(body, "object_format").value_or("sha1")),
      .default_branch = branch ? parse_branch_name(*branch) : ""};
  replication::check_repository_name(command.name);
  const replication::Repository record = replica.submit(command);
  spdlog::info("{} created repository {}", quote_text(request.identity), record.name);
  send_json(response, describe_repository(*replica.get_state(), record.id));
}

void list_repositories(Replica& replica, net::Request& /*request*/, net::Response& response) {
  send_json(response, {{"repositories", describe_repositories(*replica.read_current_state())}});
}

void show_repository(Replica& replica, net::Request& request, net::Response& response) {
  const replication::RepositoryId id = get_repository_id(replica, request);
  send_json(response, describe_repository(*replica.get_state(), id));
}

void set_default_branch(Replica& replica, net::Request& request, net::Response& response) {
  const std::string branch =
      parse_branch_name(get_string_field(read_json_object(request), "default_branch"));
  const replication::RepositoryId id = get_repository_id(replica, request);
  replica.submit(replication::SetDefaultBranch{id, branch});
  send_json(response, describe_repository(*replica.get_state(), id));
}

void delete_repository(Replica& replica, net::Request& request, net::Response& response) {
  replica.submit(replication::DeleteRepository{get_repository_id(replica, request)});
  const std::string& name = request.get_parameter("repository");
  spdlog::info("{} deleted repository {}", quote_text(request.identity), name);
  send_json(response, {{"name", name}});
}

}  // namespace

nlohmann::json describe_repositories(const replication::State& state) {
  nlohmann::json repositories = nlohmann::json::array();
  for (const replication::Repository& record : replication::list_repositories(state)) {
    repositories.push_back(describe_repository(state, record.id));
  }
  return repositories;
}

void register_repository_routes(Router& router, Services& services) {
  const auto add_route = [&](std::string method, std::string_view path, auto* handler) {
    router.add_route({std::move(method), fmt::format("/admin/v1/repositories{}", path),
                      Access::admin, std::bind_front(handler, std::ref(services.replica))});
  };
  add_route("POST", "", create_repository);
  add_route("GET", "", list_repositories);
  add_route("GET", "/{repository}", show_repository);
  add_route("DELETE", "/{repository}", delete_repository);
  add_route("PUT", "/{repository}/default-branch", set_default_branch);
}

}  // namespace weir::server
