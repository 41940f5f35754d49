#include "server/auth/token_authorizer.h"

#include <spdlog/spdlog.h>

#include "replication/model/repositories.h"
#include "server/auth/token_text.h"
#include "server/http/credentials.h"
#include "server/sites/offline_monitor.h"
#include "util/text.h"

namespace weir::server {
namespace {

using replication::Scope;

constexpr std::chrono::seconds kRefreshInterval{1};
constexpr std::string_view kNodeIdentity = "node";

Scope get_required_scope(Access access) {
  return access == Access::read    ? Scope::read
         : access == Access::write ? Scope::write
                                   : Scope::admin;
}

// Fills in the caller of `request`, or returns the refusal. A repository that does not exist is
// refused like one that the token does not cover, so a refusal reveals no name. `offline_time`
// replaces the cluster's time.
std::optional<Error> check_token(const replication::State& state, replication::Replica& replica,
                                 std::string_view text, net::Request& request, Access access,
                                 std::string_view repository_name,
                                 std::optional<int64_t> offline_time = std::nullopt) {
  const std::optional<replication::Token> token = find_token_by_text(state, text);
  if (!token) {
    return Error(ErrorCode::unauthenticated, "the token is not valid, or has been revoked");
  }
  if (token->expiry_unix_time <=
      static_cast<uint64_t>(offline_time ? *offline_time : replica.get_max_unix_time())) {
    if (offline_time || token->expiry_unix_time <= static_cast<uint64_t>(replica.get_unix_time())) {
      return Error(ErrorCode::unauthenticated, "token {} has expired", token->id);
    }
    return Error(ErrorCode::unavailable,
                 "token {} has expired by one voter's clock but not by another's, and no majority "
                 "of the voters agrees on the time",
                 token->id);
  }
  const auto repository = replication::find_repository(state, repository_name);
  const auto repository_id = repository ? std::optional(repository->id) : std::nullopt;
  const Scope scope = get_required_scope(access);
  if (access != Access::user && !has_scope(state, *token, repository_id, scope)) {
    return Error(
        ErrorCode::permission_denied, "the token of {} has no {} scope on {}",
        quote_text(token->identity), to_string(scope),
        repository_name.empty() ? "the cluster" : "repository " + quote_text(repository_name));
  }
  request.identity = token->identity;
  request.is_administrator = has_scope(state, *token, repository_id, Scope::admin);
  return std::nullopt;
}

}  // namespace

TokenAuthorizer::TokenAuthorizer(replication::Replica& replica, OfflineMonitor& offline)
    : replica_(replica),
      offline_(offline),
      refresh_task_("token refresh", kRefreshInterval, [this](const auto&) {
        try {
          read_current_state(kRefreshInterval);
        } catch (const Error& error) {
          spdlog::debug("cannot refresh the tokens: {}", error.what());
        }
      }) {}

void TokenAuthorizer::authorize(net::Request& request, Access access, std::string_view repository) {
  if (access == Access::anyone) {
    return;
  }
  // A forwarded request has both a node's certificate and a user's token, and acts as the user.
  const std::string text = parse_credentials(request.headers).secret;
  const bool is_node_route = access == Access::peer || access == Access::member;
  if (request.has_trusted_certificate && (text.empty() || is_node_route)) {
    request.identity = kNodeIdentity;
    request.is_administrator = true;
    return;
  }
  const bool is_edge = !request.edge_name.empty();
  if (is_edge && (access == Access::member ||
                  (text.empty() && (access == Access::user || access == Access::read)))) {
    request.identity = "edge " + request.edge_name;
    return;
  }
  if (is_node_route || (is_edge && text.empty())) {
    throw Error(ErrorCode::permission_denied, "this endpoint requires the certificate of a {}{}",
                access == Access::member ? "node" : "voter", is_node_route ? "" : ", or a token");
  }
  if (text.empty()) {
    throw Error(ErrorCode::unauthenticated, "a token is required; send it as the password");
  }
  // No clock measures a suspension of a machine that stops them all. An edge forwards each change.
  const bool is_push = access == Access::write && request.path.ends_with("/git-receive-pack");
  const bool needs_barrier = request.method != "GET" && !is_push &&
                             (access == Access::write || access == Access::admin) &&
                             replica_.get_options().self.role == replication::Role::voter;
  if (!needs_barrier && is_state_recent() &&
      !check_token(*replica_.get_state(), replica_, text, request, access, repository)) {
    return;
  }
  if (access == Access::read && !is_state_recent() &&
      try_authorize_offline(text, request, repository)) {
    return;
  }
  const replication::StatePtr state = read_current_state(replication::kDefaultTimeout);
  if (const std::optional<Error> refusal =
          check_token(*state, replica_, text, request, access, repository)) {
    throw Error(*refusal);
  }
}

bool TokenAuthorizer::try_authorize_offline(std::string_view text, net::Request& request,
                                            std::string_view repository) {
  const std::optional<int64_t> time = offline_.wait_for_offline_read_time();
  if (!time) {
    return false;
  }
  // The token may be newer than the state, and a client erases one that is called invalid.
  if (const std::optional<Error> refusal = check_token(*replica_.get_state(), replica_, text,
                                                       request, Access::read, repository, time)) {
    throw Error(ErrorCode::unavailable,
                "this node's site is offline, and as far as the node knows, {}", refusal->what());
  }
  return true;
}

void TokenAuthorizer::confirm_push_token(const replication::State& state,
                                         const net::Request& request,
                                         replication::RepositoryId repository_id) {
  const std::string text = parse_credentials(request.headers).secret;
  if (text.empty()) {
    return;  // A node's certificate has authorized it.
  }
  const std::optional<replication::Token> token = find_token_by_text(state, text);
  const Scope scope = request.is_administrator ? Scope::admin : Scope::write;
  if (!token || !has_scope(state, *token, repository_id, scope)) {
    throw Error(ErrorCode::unauthenticated, "the token or its {} scope has been revoked",
                to_string(scope));
  }
}

replication::StatePtr TokenAuthorizer::read_current_state(Milliseconds timeout) {
  const AgeTimer timer;
  replication::StatePtr state = replica_.read_current_state(timeout);
  // A race can store an earlier time, which only causes one more barrier.
  const std::scoped_lock lock(mutex_);
  barrier_timer_ = timer;
  return state;
}

bool TokenAuthorizer::is_state_recent() const {
  const std::scoped_lock lock(mutex_);
  return barrier_timer_ && barrier_timer_->get_age() < kMaxStateAge;
}

}  // namespace weir::server
