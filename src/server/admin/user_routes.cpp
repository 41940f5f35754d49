#include "server/admin/user_routes.h"

#include <spdlog/spdlog.h>

#include "replication/model/groups.h"
#include "replication/model/locks.h"
#include "replication/model/users.h"
#include "server/http/json_body.h"
#include "util/text.h"

namespace weir::server {
namespace {

using replication::Replica;

void list_users(Replica& replica, net::Request& /*request*/, net::Response& response) {
  const replication::StatePtr state = replica.read_current_state();
  nlohmann::json users = nlohmann::json::array();
  for (const proto::User& user : replication::list_users(*state)) {
    users.push_back({{"identity", user.identity()},
                     {"issuer", user.issuer()},
                     {"subject", user.subject()},
                     {"is_workload", user.is_workload()},
                     {"is_disabled", user.is_disabled()},
                     {"last_sign_in_unix_time", user.last_issue_unix_time()},
                     {"groups", list_effective_groups(*state, user.identity())}});
  }
  send_json(response, {{"users", users}});
}

// One command for each repository in which `identity` holds a lock.
std::vector<replication::ReleaseLocks> list_lock_releases(const replication::State& state,
                                                          std::string_view identity) {
  std::vector<replication::ReleaseLocks> releases;
  for (const replication::RepositoryRecord& repository : list_repositories(state)) {
    replication::ReleaseLocks release{.repository_id = repository.id};
    visit_locks_after(state, repository.id, 0, [&](const replication::LockRecord& lock) {
      if (lock.owner == identity) {
        release.lock_ids.push_back(lock.id);
      }
      return true;
    });
    if (!release.lock_ids.empty()) {
      releases.push_back(std::move(release));
    }
  }
  return releases;
}

// A misspelt name must not look like a success.
void check_identity_known(const replication::State& state, const std::string& identity) {
  if (!find_user(state, identity) && list_groups_of_identity(state, identity).empty() &&
      list_token_ids(state, identity).empty() && list_lock_releases(state, identity).empty()) {
    throw Error(ErrorCode::not_found,
                "no user, token, group or lock has the identity {}; see 'weir admin user list'",
                quote_text(identity));
  }
}

nlohmann::json change_user(Replica& replica, const net::Request& request,
                           const std::string& identity, proto::UserChange::Action action) {
  replication::ChangeUser command;
  command.change.set_identity(identity);
  command.change.set_action(action);
  command.change.set_unix_time(replica.get_unix_time());
  const uint64_t revoked_count = replica.submit(command);
  spdlog::info("{} changed user {} by {}, which revoked {} tokens", quote_text(request.identity),
               quote_text(identity), request.path, revoked_count);
  return {{"identity", identity}, {"revoked_token_count", revoked_count}};
}

void disable_user(Replica& replica, net::Request& request, net::Response& response) {
  const nlohmann::json body = read_json_object(request);
  const std::string identity = get_string_field(body, "identity");
  if (identity == request.identity) {
    throw Error(ErrorCode::invalid_input,
                "{} is the caller's own identity; another administrator must disable it",
                quote_text(identity));
  }
  check_identity_known(*replica.read_current_state(), identity);
  nlohmann::json result = change_user(replica, request, identity, proto::UserChange::DISABLE);
  response.may_have_effect = true;
  const bool releases_locks = body.value("releases_locks", nlohmann::json()) == true;
  size_t lock_count = 0;
  for (const auto& release : list_lock_releases(*replica.get_state(), identity)) {
    lock_count += release.lock_ids.size();
    if (releases_locks) {
      replica.submit(release);
      spdlog::info("{} released the {} locks of {} in repository {}", quote_text(request.identity),
                   release.lock_ids.size(), quote_text(identity), release.repository_id);
    }
  }
  result["released_lock_count"] = releases_locks ? lock_count : 0;
  result["kept_lock_count"] = releases_locks ? 0 : lock_count;
  send_json(response, result);
}

void apply_user_action(proto::UserChange::Action action, Replica& replica, net::Request& request,
                       net::Response& response) {
  const std::string identity = get_string_field(read_json_object(request), "identity");
  send_json(response, change_user(replica, request, identity, action));
}

}  // namespace

void register_user_routes(Router& router, Replica& replica) {
  const auto add_route = [&](std::string method, std::string_view path, auto handler) {
    router.add_route({std::move(method), fmt::format("/admin/v1/users{}", path), Access::admin,
                      std::bind_front(handler, std::ref(replica))});
  };
  add_route("GET", "", list_users);
  add_route("POST", "/disable", disable_user);
  add_route("POST", "/enable", std::bind_front(apply_user_action, proto::UserChange::ENABLE));
  add_route("POST", "/unlink", std::bind_front(apply_user_action, proto::UserChange::UNLINK));
}

}  // namespace weir::server
