#include "server/admin/ref_routes.h"

#include <spdlog/spdlog.h>

#include <deque>

#include "replication/model/protection.h"
#include "replication/model/refs.h"
#include "server/admin/pin_routes.h"
#include "server/admin/rule_routes.h"
#include "server/checks/file_edits.h"
#include "server/http/json_body.h"
#include "server/locks/lock_service.h"
#include "util/outage.h"
#include "util/text.h"

namespace weir::server {
namespace {

using replication::RefChangeRecord;

constexpr uint64_t kMaxListedChangeCount = 100'000;

nlohmann::json describe_change(const RefChangeRecord& change) {
  return {{"id", change.id},
          {"ref", change.name},
          {"old_value", change.old_value.to_hex()},
          {"new_value", change.new_value.to_hex()},
          {"identity", change.author},
          {"unix_time", change.unix_time}};
}

nlohmann::json describe_patterns(const replication::State& state,
                                 replication::RepositoryId repository_id) {
  return {{"patterns", list_protection_patterns(state, repository_id)}};
}

void list_protections(const RefRouteParts& parts, net::Request& request, net::Response& response) {
  const RefSnapshot refs = parts.repositories.get_repository(request)->read_refs();
  send_json(response, describe_patterns(*refs.state, refs.record.id));
}

void set_protection(bool is_protected, const RefRouteParts& parts, net::Request& request,
                    net::Response& response) {
  const RepositoryPointer repository = parts.repositories.get_repository(request);
  const std::string pattern = get_string_field(read_json_object(request), "pattern");
  const bool is_unmatched =
      is_protected && !check_new_pattern(*parts.replica.get_state(), repository->get_id(), pattern);
  parts.replica.submit(replication::SetProtection{repository->get_id(), pattern, is_protected});
  spdlog::info("{} {} {} in repository {}", quote_text(request.identity),
               is_protected ? "protected" : "unprotected", quote_text(pattern),
               repository->get_name());
  nlohmann::json result = describe_patterns(*parts.replica.get_state(), repository->get_id());
  if (is_unmatched) {
    result["matches_no_ref"] = true;
  }
  send_json(response, result);
}

// Lists the newest `limit` changes, oldest first; those of the pattern `ref`, unless it is empty.
void list_changes(const RefRouteParts& parts, net::Request& request, net::Response& response) {
  const RefSnapshot refs = parts.repositories.get_repository(request)->read_refs();
  const std::string& pattern = request.parameters["ref"];
  const uint64_t limit = request.get_unsigned_parameter("limit");
  if (limit > kMaxListedChangeCount) {
    throw Error(ErrorCode::limit_exceeded, "limit {} exceeds {}", limit, kMaxListedChangeCount);
  }
  std::deque<RefChangeRecord> newest;
  visit_ref_changes(*refs.state, refs.record.id, 0, [&](const RefChangeRecord& change) {
    if (pattern.empty() || match_ref_pattern(refs.record, pattern, change.name)) {
      newest.push_back(change);
    }
    if (newest.size() > limit) {
      newest.pop_front();
    }
    return true;
  });
  nlohmann::json changes = nlohmann::json::array();
  std::ranges::transform(newest, std::back_inserter(changes), describe_change);
  send_json(response, {{"changes", changes}});
}

RefChangeRecord find_change_to_undo(const RefSnapshot& refs, const net::Request& request) {
  const std::string& name = request.get_parameter("ref");
  const std::optional<RefChangeRecord> change =
      request.parameters.contains("change")
          ? find_ref_change(*refs.state, refs.record.id, request.get_unsigned_parameter("change"))
          : find_latest_ref_change(*refs.state, refs.record.id, name);
  if (!change || change->name != name) {
    throw Error(ErrorCode::not_found, "ref {} has no such change within the retention period",
                quote_text(name));
  }
  if (change->old_value.is_zero()) {
    throw Error(ErrorCode::conflict, "change {} created ref {}, so it has no earlier value",
                change->id, quote_text(name));
  }
  return *change;
}

replication::RefUpdate make_restoring_update(const RefSnapshot& refs,
                                             const RefChangeRecord& change) {
  const auto ref = find_ref(*refs.state, refs.record.id, change.name);
  return {.name = change.name,
          .old_value = ref ? ref->value : git::ObjectId(refs.record.hash_algorithm),
          .new_value = change.old_value};
}

// The locks whose files `update` changes. The checks refuse it only if the undone change has
// changed one, so these are the edits that it drops with the later changes.
nlohmann::json describe_affected_locks(Repository& repository,
                                       const replication::RefUpdate& update) {
  nlohmann::json locks = nlohmann::json::array();
  if (!update.name.starts_with("refs/heads/") || update.old_value.is_zero()) {
    return locks;
  }
  const Snapshot snapshot = repository.read_snapshot();
  const replication::State& state = *snapshot.state;
  const replication::RepositoryId id = snapshot.record.id;
  const std::string scope = get_lock_scope(snapshot, update.name);
  const StoredHistory history(snapshot.objects, repository.get_history());
  // A restoration is also the remedy for a branch whose objects are lost.
  skip_if_unreadable([&] {
    if (!has_lock_with_prefix(state, id, scope, "") || !history.has_commit(update.old_value) ||
        !history.has_commit(update.new_value)) {
      return;
    }
    visit_edits(
        history, git::peel_to_tree(history, update.new_value),
        {{git::peel_to_tree(history, update.old_value)}},
        [&](std::string_view path, bool is_directory) {
          return !is_directory || has_lock_with_prefix(state, id, scope, std::string(path) + '/');
        },
        [&](std::string_view path, const FileVersion& /*version*/) {
          if (const auto lock = find_lock(state, id, path, scope)) {
            locks.push_back({{"path", lock->path}, {"owner", lock->owner}});
          }
        });
  });
  return locks;
}

// A restoration is a new update like any other, so it is in the audit log and can be undone.
void execute_restoration(const RefRouteParts& parts, Repository& repository, PushRequest push,
                         const net::Request& request, net::Response& response) {
  push.author = request.identity;
  push.overrides_protection = true;
  const replication::RefUpdate& update = push.updates.front();
  nlohmann::json locks;
  try {
    locks = describe_affected_locks(repository, update);
  } catch (const Error& error) {
    throw PushOutcome(push.is_repeated).record_failure(error);
  }
  const auto rejections = parts.pushes.execute_push(repository, push);
  if (!rejections.empty()) {
    throw Error(ErrorCode::conflict, "cannot restore {}: {}", quote_text(update.name),
                rejections.front().reason);
  }
  send_json(response, {{"ref", update.name},
                       {"old_value", update.old_value.to_hex()},
                       {"new_value", update.new_value.to_hex()},
                       {"changed_locked_files", locks}});
}

// Each copy of this request undoes the change that is the newest by then. A client of release 0.5.0
// sends it after plan_restoration() has answered not_found, and shows its error.
void restore_ref(const RefRouteParts& parts, net::Request& request, net::Response& response) {
  const RepositoryPointer repository = parts.repositories.get_repository(request);
  const RefSnapshot refs = repository->read_refs();
  const RefChangeRecord change = find_change_to_undo(refs, request);
  execute_restoration(
      parts, *repository,
      {.updates = {make_restoring_update(refs, change)}, .undone_value = change.new_value}, request,
      response);
}

// Returns the parameters for commit_restoration().
void plan_restoration(const RefRouteParts& parts, net::Request& request, net::Response& response) {
  const RefSnapshot refs = parts.repositories.get_repository(request)->read_refs();
  const RefChangeRecord change = find_change_to_undo(refs, request);
  send_json(response, {{"change", change.id},
                       {"old_value", make_restoring_update(refs, change).old_value.to_hex()},
                       {"refs_version", refs.record.refs_version + 1}});
}

// The copies of this request have one outcome, as those of a push with a nonce do.
void commit_restoration(const RefRouteParts& parts, net::Request& request,
                        net::Response& response) {
  const RepositoryPointer repository = parts.repositories.get_repository(request);
  const RefSnapshot refs = repository->read_refs();
  const RefChangeRecord change = find_change_to_undo(refs, request);
  replication::RefUpdate update = make_restoring_update(refs, change);
  update.old_value =
      git::ObjectId::parse_hex(repository->get_algorithm(), request.get_parameter("old_value"));
  const replication::PushIdentity identity{request.get_unsigned_parameter("nonce"),
                                           request.get_unsigned_parameter("refs_version")};
  if (identity.nonce == 0 || identity.min_change_id == 0) {
    throw Error(ErrorCode::invalid_input, "the parameters nonce and refs_version must not be 0");
  }
  execute_restoration(parts, *repository,
                      {.updates = {update},
                       .identity = identity,
                       .is_repeated = request.parameters.contains("repeated"),
                       .undone_value = change.new_value},
                      request, response);
}

}  // namespace

void register_ref_routes(Router& router, const RefRouteParts& parts) {
  const auto add_route = [&](std::string method, std::string_view path, net::Handler handler) {
    router.add_route({std::move(method), "/admin/v1/repositories/{repository}" + std::string(path),
                      Access::admin, std::move(handler)});
  };
  add_route("GET", "/protections", std::bind_front(list_protections, parts));
  add_route("PUT", "/protections", std::bind_front(set_protection, true, parts));
  add_route("DELETE", "/protections", std::bind_front(set_protection, false, parts));
  add_route("GET", "/ref-changes", std::bind_front(list_changes, parts));
  router.add_route(
      parts.forwarder.wrap_route({"POST", "/admin/v1/repositories/{repository}/restore-ref",
                                  Access::admin, std::bind_front(restore_ref, parts)}));
  add_route("GET", "/ref-restoration", std::bind_front(plan_restoration, parts));
  router.add_route(
      parts.forwarder.wrap_route({"POST", "/admin/v1/repositories/{repository}/ref-restoration",
                                  Access::admin, std::bind_front(commit_restoration, parts)}));
  register_rule_routes(router, parts.replica);
  register_pin_routes(router, parts.replica);
}

}  // namespace weir::server
