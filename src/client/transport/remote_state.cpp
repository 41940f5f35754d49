#include "client/transport/remote_state.h"

#include <algorithm>

#include "client/transport/attempt.h"

namespace weir::client {
namespace {

constexpr Milliseconds kOverloadedPenalty = std::chrono::seconds(1);
constexpr size_t kRoundTripSampleCount = 256;

}  // namespace

void Remote::State::mark_failed(NodeIndex node, ErrorCode code) {
  if (code == ErrorCode::overloaded) {
    nodes.mark_overloaded(node, kOverloadedPenalty);
  } else {
    nodes.mark_unhealthy(node, kFailurePenalty);
    nodes.remove_bulk_limit(node);
  }
  if (code == ErrorCode::unavailable) {
    directory.record_failure(node);
  }
}

std::vector<NodeIndex> Remote::State::list_other_site_nodes() const {
  const std::vector<NodeIndex> site_nodes = directory.get_site_nodes().get_nodes();
  std::vector<NodeIndex> others;
  for (NodeIndex node = 0; !site_nodes.empty() && node < nodes.get_count(); ++node) {
    if (std::ranges::count(site_nodes, node) == 0) {
      others.push_back(node);
    }
  }
  return others;
}

void Remote::State::record_round_trip_time(Clock::duration time) {
  const std::scoped_lock lock(round_trip_mutex);
  round_trip_times.push_back(time);
  if (round_trip_times.size() > kRoundTripSampleCount) {
    round_trip_times.pop_front();
  }
}

void Remote::State::set_silent(NodeIndex node, bool is_silent) {
  const std::scoped_lock lock(silence_mutex);
  if (is_silent) {
    silence_times[node] = Clock::now();
  } else {
    silence_times.erase(node);
  }
}

std::vector<NodeIndex> Remote::State::list_silent_nodes(Clock::time_point start_time) {
  const std::scoped_lock lock(silence_mutex);
  std::vector<NodeIndex> silent_nodes;
  for (const auto& [node, time] : silence_times) {
    if (time >= start_time) {
      silent_nodes.push_back(node);
    }
  }
  return silent_nodes;
}

std::stop_token Remote::State::get_redirect_token() {
  const std::scoped_lock lock(redirect_mutex);
  return redirect_source.get_token();
}

void Remote::State::follow_redirect(const Attempt& attempt) {
  const std::scoped_lock lock(redirect_mutex);
  if (attempt.get_redirect_token().stop_requested()) {
    return;  // Another request has followed one since the attempt began.
  }
  std::exchange(redirect_source, {}).request_stop();
  directory.follow_redirect(*attempt.get_redirect_url());
  if (net::Authenticator* authenticator = options.http.authenticator.get()) {
    authenticator->handle_redirect(*attempt.get_redirect_url());
  }
}

}  // namespace weir::client
