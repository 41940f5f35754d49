#include "replication/peer/latency_monitor.h"

#include <algorithm>

namespace weir::replication {
namespace {

constexpr Milliseconds kRoundInterval{200};
// Also the latency of a voter that does not answer.
constexpr Milliseconds kProbeTimeout{1'000};
// A leader below this latency stays, whatever the others measure.
constexpr Milliseconds kMinSlowLatency{100};
// When all voters are slow, as on one loaded machine, none is this many times faster.
constexpr int kMinSpeedup = 5;
constexpr Milliseconds kMinSlowDuration{750};

}  // namespace

void LatencyJudge::record_round(Clock::time_point now, Milliseconds own_latency,
                                std::vector<VoterLatency> others) {
  // A congested link may let no answer through in time.
  if (!others.empty()) {
    others_ = std::move(others);
    std::ranges::sort(others_, {}, &VoterLatency::quorum_latency);
  }
  faster_voters_.clear();
  for (const VoterLatency& other : others_) {
    if (own_latency >= std::max(kMinSlowLatency, kMinSpeedup * other.quorum_latency)) {
      faster_voters_.push_back(other.voter);
    }
  }
  slow_since_ = faster_voters_.empty() ? std::nullopt : std::optional(slow_since_.value_or(now));
  is_persistent_ = slow_since_ && now - *slow_since_ >= kMinSlowDuration;
}

std::vector<Member> LatencyJudge::list_faster_voters() const {
  return is_persistent_ ? faster_voters_ : std::vector<Member>();
}

LatencyMonitor::LatencyMonitor(const ReplicaOptions& options, PeerClient& peers)
    : options_(options),
      peers_(peers),
      quorum_latency_(kProbeTimeout),
      task_("latency probe", kRoundInterval,
            [this](const std::stop_token& stop_token) { measure_round(stop_token); }) {}

Milliseconds LatencyMonitor::get_quorum_latency() const {
  const std::scoped_lock lock(mutex_);
  return quorum_latency_;
}

std::vector<Member> LatencyMonitor::list_faster_voters() const {
  const std::scoped_lock lock(mutex_);
  return judge_.list_faster_voters();
}

void LatencyMonitor::measure_round(const std::stop_token& stop_token) {
  const std::vector<Member> voters = peers_.get_membership().list_active_voters();
  std::vector<Milliseconds> round_trips(voters.size(), kProbeTimeout);
  std::vector<std::optional<Milliseconds>> answers(voters.size());
  run_on_threads(voters.size(), voters.size(), [&](size_t index) {
    if (voters[index].name == options_.self.name) {
      round_trips[index] = {};
      return;
    }
    const Clock::time_point start = Clock::now();
    if (const auto answer =
            peers_.try_call(voters[index], ReadLatencyCall{}, start + kProbeTimeout, stop_token)) {
      answers[index] = Milliseconds(*answer);
      round_trips[index] = std::chrono::ceil<Milliseconds>(Clock::now() - start);
    }
  });
  std::vector<VoterLatency> others;
  for (size_t index = 0; index < voters.size(); ++index) {
    if (answers[index]) {
      others.push_back({voters[index], *answers[index]});
    }
  }
  std::ranges::sort(round_trips);
  const std::scoped_lock lock(mutex_);
  quorum_latency_ = round_trips.at(get_majority(voters.size()) - 1);
  judge_.record_round(Clock::now(), quorum_latency_, std::move(others));
}

}  // namespace weir::replication
