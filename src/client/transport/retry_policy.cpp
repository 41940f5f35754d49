#include "client/transport/retry_policy.h"

#include <algorithm>

#include "client/transport/site_nodes.h"

namespace weir::client {
namespace {

constexpr int kMaxFailedRoundCount = 4;
constexpr int kMaxPlanCount = 32;
constexpr int kMaxNodeCount = 4;
constexpr Milliseconds kFirstConnectTimeout = std::chrono::seconds(2);
// No round begins once every node has been unreachable for this long.
constexpr Milliseconds kMaxUnreachablePeriod = std::chrono::seconds(16);
constexpr Milliseconds kMaxRetryAfter = std::chrono::seconds(60);

}  // namespace

bool is_outage(ErrorCode code) {
  return code == ErrorCode::overloaded || code == ErrorCode::unavailable;
}

bool RetryPolicy::is_transient(ErrorCode code) {
  return is_outage(code) || code == ErrorCode::corruption || code == ErrorCode::io_failure ||
         code == ErrorCode::internal;
}

Milliseconds RetryPolicy::get_connect_timeout() const {
  return kFirstConnectTimeout * (1 << std::min(failed_round_count_, kMaxFailedRoundCount - 1));
}

Milliseconds RetryPolicy::get_remaining_time() const {
  return !deadline_ || deadline_ == Deadline::max()
             ? timeout_
             : std::chrono::ceil<Milliseconds>(*deadline_ - Clock::now());
}

bool RetryPolicy::may_wait_for_site() const {
  return !has_faulty_node_ &&
         timeout_ - get_remaining_time() < std::min<Milliseconds>(kMaxSiteWait, timeout_ / 2);
}

void RetryPolicy::record_failure(NodeIndex node, const Error& error, FailureKind kind,
                                 Clock::duration stall_time) {
  const bool is_reachable = kind == FailureKind::failed;
  if (kind == FailureKind::untrusted) {
    trust_error_ = error;
  }
  if (kind == FailureKind::offline) {
    offline_error_ = error;
  }
  failed_nodes_.push_back(node);
  has_faulty_node_ |=
      kind == FailureKind::foreign || kind == FailureKind::offline || !is_outage(error.get_code());
  has_silent_node_ |= kind == FailureKind::silent;
  if (is_reachable || (!has_reachable_node_ && !has_foreign_node_)) {
    error_ = error;
  }
  has_foreign_node_ |= kind == FailureKind::foreign;
  if (is_reachable) {
    has_reachable_node_ = true;
    last_contact_time_ = Clock::now();
  }
  has_busy_node_ |= is_reachable && is_outage(error.get_code());
  retry_after_ = std::max<Milliseconds>(retry_after_, error.get_retry_after());
  if (!deadline_ || deadline_ == Deadline::max()) {
    deadline_ = get_deadline_after(timeout_ - std::chrono::floor<Milliseconds>(stall_time));
  }
}

Milliseconds RetryPolicy::finish_round() {
  if (offline_error_ && !has_reachable_node_) {
    throw Error(*offline_error_);
  }
  if (trust_error_ && !has_reachable_node_) {
    throw Error(ErrorCode::permission_denied,
                "{}. Check http.sslCAInfo, http.sslCert and the proxy settings of Git",
                trust_error_->what());
  }
  failed_round_count_ = has_busy_node_ ? 0 : failed_round_count_ + 1;
  const Clock::time_point now = Clock::now();
  const bool is_offline = !has_reachable_node_ && now - last_contact_time_ >= kMaxUnreachablePeriod;
  const bool is_congested = has_recent_contact_ && has_silent_node_;
  if (((failed_round_count_ >= kMaxFailedRoundCount || is_offline) && !is_congested) ||
      now >= *deadline_) {
    if (has_reachable_node_) {
      throw Error(*error_);
    }
    throw Error(ErrorCode::unavailable, "no node is reachable ({} tried): {}", failed_nodes_.size(),
                error_->what());
  }
  return start_next_round();
}

Milliseconds RetryPolicy::finish_site_round() {
  last_contact_time_ = Clock::now();  // The other nodes have not been tried.
  return start_next_round();
}

Milliseconds RetryPolicy::start_next_round() {
  const Milliseconds delay = std::min(
      std::min(retry_after_, kMaxRetryAfter) + backoff_.get_next_delay(), get_remaining_time());
  failed_nodes_.clear();
  has_reachable_node_ = false;
  has_busy_node_ = false;
  has_silent_node_ = false;
  has_foreign_node_ = false;
  offline_error_.reset();
  retry_after_ = {};
  return delay;
}

std::optional<Milliseconds> OperationRetryPolicy::record_failure(RetryAction action) {
  if (action == RetryAction::new_plan && ++plan_count_ < kMaxPlanCount) {
    return Milliseconds(0);
  }
  if (action == RetryAction::other_node && ++node_count_ < kMaxNodeCount) {
    return backoff_.get_next_delay();
  }
  return std::nullopt;
}

}  // namespace weir::client
