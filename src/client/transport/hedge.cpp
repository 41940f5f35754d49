#include "client/transport/hedge.h"

#include "platform/threads.h"
#include "wire/protocol.h"

namespace weir::client {
namespace {

// The first request goes on meanwhile, so a hedge loses nothing by moving to the next node early.
constexpr Milliseconds kStallTimeout = std::chrono::seconds(2);
constexpr Milliseconds kPollInterval{250};

}  // namespace

Remote::Hedge::Hedge(State& remote, const RemoteRequest& request, Attempt& primary, bool is_spread)
    : remote_(remote),
      request_(request),
      primary_(primary),
      is_spread_(is_spread),
      excluded_nodes_{primary.get_node()} {
  if (remote.nodes.get_count() > 1) {
    // No hedge is due earlier, and a thread costs as much CPU time as a small request.
    primary.set_delay_callback(
        kPollInterval, [this] { thread_ = std::jthread(std::bind_front(&Hedge::run, this)); });
  }
}

std::optional<Remote::Hedge::Answer> Remote::Hedge::take_answer() {
  thread_ = {};
  return std::move(answer_);
}

void Remote::Hedge::run(const std::stop_token& stop_token) {
  while (wait_until_due(stop_token)) {
    ask_other_nodes(stop_token);
    if (answer_) {
      remote_.hedge_policy.record_hedge_win();
      if (!primary_.is_node_busy() || !request_.needs_idle_node) {
        remote_.mark_failed(primary_.get_node(), ErrorCode::unavailable);
      }
      primary_.cancel();
      return;
    }
    refusal_time_ = Clock::now();
    if (!sleep_unless_stopped(stop_token, kPollInterval)) {
      return;
    }
    remote_.hedge_policy.record_hedge_refusal();
  }
}

// Returns false if it is stopped first.
bool Remote::Hedge::wait_until_due(const std::stop_token& stop_token) {
  const NodeSet& nodes = remote_.nodes;
  do {
    const Deadline due_time = remote_.hedge_policy.get_due_time(
        {.start_time = primary_.get_start_time(),
         .last_progress_time = primary_.get_last_progress_time(),
         .is_slice = is_spread_,
         .is_node_busy = primary_.is_node_busy(),
         .last_activity_time = primary_.get_last_activity_time(),
         .refusal_time = refusal_time_,
         .is_first_contact = remote_.last_response_time.load() == Clock::time_point::min()});
    if (Clock::now() >= due_time) {
      // Leaving a node that is known to be failing adds no load to a busy cluster.
      const bool is_failing = !nodes.is_healthy(primary_.get_node()) && nodes.has_healthy_node();
      if (is_failing || remote_.hedge_policy.try_start_hedge()) {
        return true;
      }
    }
  } while (sleep_unless_stopped(stop_token, kPollInterval));
  return false;
}

std::vector<NodeIndex> Remote::Hedge::list_excluded_nodes() const {
  std::vector<NodeIndex> excluded = excluded_nodes_;
  const bool reads_content =
      request_.endpoint != wire::kRefsEndpoint && request_.endpoint != wire::kNodesEndpoint;
  if (primary_.is_site_bound() || (reads_content && is_primary_active())) {
    std::ranges::copy(remote_.list_other_site_nodes(), std::back_inserter(excluded));
  }
  return excluded;
}

bool Remote::Hedge::is_primary_active() const {
  return Clock::now() - primary_.get_last_activity_time() < HedgePolicy::kMaxInactivity;
}

// Returns when a node has answered or is busy, or when no node is left.
void Remote::Hedge::ask_other_nodes(const std::stop_token& stop_token) {
  NodeSet& nodes = remote_.nodes;
  request_.needs_idle_node = (is_spread_ || primary_.is_node_busy()) && is_primary_active();
  const std::optional<uint64_t> affinity = is_spread_ ? request_.affinity : std::nullopt;
  while (const std::optional<NodeIndex> node =
             request_.needs_idle_node ? nodes.acquire_idle(affinity, list_excluded_nodes())
                                      : nodes.acquire(affinity, list_excluded_nodes())) {
    Attempt attempt(remote_, *node, primary_.get_redirect_token(), kStallTimeout);
    attempt.set_sync_start(primary_.get_sync_start());
    try {
      answer_ = download_from(attempt, stop_token);
      nodes.move_to_front(*node);
      return;
    } catch (const Error& error) {
      attempt.record_failure(error);
      // Only a current node gives these answers, so the primary would give the same.
      if (error.get_code() == ErrorCode::not_found || error.get_code() == ErrorCode::expired) {
        answer_ = error;
        return;
      }
      if (stop_token.stop_requested() || attempt.get_redirect_token().stop_requested()) {
        return;
      }
      // A refusal may be stuck in the queue of a saturated link, so a stall counts as one.
      const bool is_stalled = attempt.is_reachable() && !attempt.is_refused();
      if (request_.needs_idle_node && (error.get_code() == ErrorCode::overloaded || is_stalled)) {
        nodes.mark_busy(*node);
        return;
      }
      remote_.mark_failed(*node, error.get_code());
      excluded_nodes_.push_back(*node);
    }
  }
}

Bytes Remote::Hedge::download_from(Attempt& attempt, const std::stop_token& stop_token) {
  ++remote_.hedge_count;
  const std::stop_callback cancellation(stop_token, [&] { attempt.cancel(); });
  Bytes body;
  attempt.open(request_, kStallTimeout);
  attempt.read_body(body);
  return body;
}

}  // namespace weir::client
