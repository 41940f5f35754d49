#include "replication/peer/latency_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "platform/file.h"

namespace weir::replication {
namespace {

constexpr Milliseconds kRoundInterval{200};
constexpr Milliseconds kFollowerRoundInterval{1'000};
constexpr Milliseconds kEdgeRoundInterval{500};
constexpr Milliseconds kDiskProbeInterval{1'000};
// Also the latency of a voter that does not answer.
constexpr Milliseconds kProbeTimeout{1'000};
// A leader below this latency stays, whatever the others measure.
constexpr Milliseconds kMinSlowLatency{100};
// When all voters are slow, as on one loaded machine, none is this many times faster.
constexpr int kMinSpeedup = 5;
constexpr Milliseconds kMinSlowDuration{750};

}  // namespace

void SlowVoterDetector::record_round(Clock::time_point now, Milliseconds own_latency,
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

std::vector<Member> SlowVoterDetector::list_faster_voters() const {
  return is_persistent_ ? faster_voters_ : std::vector<Member>();
}

LatencyMonitor::LatencyMonitor(const ReplicaOptions& options, VoterClient& peers,
                               std::function<bool()> is_follower)
    : options_(options),
      peers_(peers),
      is_follower_(std::move(is_follower)),
      quorum_latency_(kProbeTimeout),
      task_("latency probe", kRoundInterval,
            [this](const std::stop_token& stop_token) {
              measure_round(stop_token);
              if (is_follower_() && get_quorum_latency() < kMinSlowLatency / kMinSpeedup) {
                sleep_unless_stopped(stop_token, kFollowerRoundInterval - kRoundInterval);
              }
            }),
      disk_task_("disk probe", kDiskProbeInterval, [this](const auto&) { measure_disk(); }) {}

Milliseconds LatencyMonitor::get_quorum_latency() const {
  const std::scoped_lock lock(mutex_);
  return quorum_latency_;
}

std::vector<Member> LatencyMonitor::list_faster_voters() const {
  const std::scoped_lock lock(mutex_);
  return detector_.list_faster_voters();
}

bool LatencyMonitor::is_degraded(const std::string& voter_name) const {
  const std::scoped_lock lock(mutex_);
  return degraded_voters_.contains(voter_name);
}

bool LatencyMonitor::has_degraded_disk() const {
  std::unique_lock lock(mutex_);
  if (!degraded_voters_.contains(options_.self.name) ||
      get_disk_latency() < DegradedVoters::kMinLatency) {
    return false;
  }
  lock.unlock();
  std::vector<Member> voters = peers_.get_membership().list_active_voters();
  const size_t majority = get_majority(voters.size());
  std::erase_if(voters, [&](const Member& voter) { return is_degraded(voter.name); });
  const auto has_quorum = [](const auto& status) { return status && status->report.has_quorum; };
  return std::cmp_greater_equal(std::ranges::count_if(peers_.read_statuses(voters, {}), has_quorum),
                                majority);
}

size_t LatencyMonitor::count_reachable_voters(const std::stop_token& stop_token) const {
  const std::vector<Member> voters = peers_.get_membership().list_active_voters();
  const Deadline deadline = get_deadline_after(kProbeTimeout);
  std::atomic<size_t> count = 0;
  run_on_threads(voters.size(), voters.size(), [&](size_t index) {
    if (voters[index].name == options_.self.name ||
        peers_.try_call(voters[index], ReadLatencyCall{}, deadline, stop_token)) {
      ++count;
    }
  });
  return count;
}

std::vector<Member> LatencyMonitor::list_better_connected_voters(
    const std::stop_token& stop_token) const {
  std::unique_lock lock(mutex_);
  const std::vector<VoterLatency> others = reachable_others_;
  lock.unlock();
  const size_t own_count = others.size() + 1;
  if (own_count >= peers_.get_membership().list_active_voters().size()) {
    return {};
  }
  std::vector<uint64_t> counts(others.size());
  const Deadline deadline = get_deadline_after(2 * kProbeTimeout);
  run_on_threads(others.size(), others.size(), [&](size_t index) {
    counts[index] =
        peers_.try_call(others[index].voter, ReadReachableCountCall{}, deadline, stop_token)
            .value_or(0);
  });
  const uint64_t max_count = counts.empty() ? 0 : std::ranges::max(counts);
  std::vector<Member> voters;
  if (max_count > own_count && max_count > count_reachable_voters(stop_token)) {
    for (size_t index = 0; index < others.size(); ++index) {
      if (counts[index] == max_count) {
        voters.push_back(others[index].voter);
      }
    }
  }
  return voters;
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
  quorum_latency_ = round_trips.at(get_majority(voters.size()) - 1) + get_disk_latency();
  reachable_others_ = others;
  std::map<std::string, Milliseconds> latencies_by_name = {{options_.self.name, quorum_latency_}};
  for (const auto& [voter, latency] : others) {
    latencies_by_name.emplace(voter.name, latency);
  }
  const bool was_degraded = degraded_voters_.contains(options_.self.name);
  degraded_voters_.record_round(Clock::now(), latencies_by_name, voters.size());
  if (degraded_voters_.contains(options_.self.name) != was_degraded) {
    spdlog::info("this voter is {} degraded: its quorum latency is {} ms, with {} ms for a sync",
                 was_degraded ? "no longer" : "now", quorum_latency_.count(),
                 get_disk_latency().count());
  }
  detector_.record_round(Clock::now(), quorum_latency_, std::move(others));
}

void LatencyMonitor::measure_disk() {
  const Clock::time_point start = Clock::now();
  std::unique_lock lock(mutex_);
  sync_start_time_ = start;
  lock.unlock();
  try {
    const File file = File::open(options_.data_directory / "disk-probe", OpenMode::write_or_create);
    file.write_at(0, "\n");
    file.sync();
  } catch (const Error& error) {
    spdlog::debug("cannot probe the disk: {}", error.what());
  }
  lock.lock();
  sync_start_time_.reset();
  sync_times_ = {sync_times_.back(), std::chrono::floor<Milliseconds>(Clock::now() - start)};
}

// One slow sync is normal on a busy disk, so it takes two, or one that hangs.
Milliseconds LatencyMonitor::get_disk_latency() const {
  const bool is_hanging = sync_start_time_ && Clock::now() - *sync_start_time_ > 2 * kProbeTimeout;
  return is_hanging ? kProbeTimeout : std::ranges::min(sync_times_);
}

SlowVoterMonitor::SlowVoterMonitor(VoterClient& peers)
    : peers_(peers),
      task_("voter probe", kEdgeRoundInterval,
            [this](const std::stop_token& stop_token) { measure_round(stop_token); }) {}

bool SlowVoterMonitor::is_slow(const std::string& voter_name) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = detectors_by_name_.find(voter_name);
  return entry != detectors_by_name_.end() && !entry->second.list_faster_voters().empty();
}

void SlowVoterMonitor::measure_round(const std::stop_token& stop_token) {
  const std::vector<Member> voters = peers_.get_membership().list_voters();
  std::vector<VoterLatency> latencies(voters.size());
  const Clock::time_point start = Clock::now();
  run_on_threads(voters.size(), voters.size(), [&](size_t index) {
    const bool has_answered =
        peers_.try_call(voters[index], ReadHeadCall{}, start + kProbeTimeout, stop_token)
            .has_value();
    latencies[index] = {voters[index], has_answered
                                           ? std::chrono::ceil<Milliseconds>(Clock::now() - start)
                                           : kProbeTimeout};
    // A voter of release 0.5.0 refuses the call, and its barrier includes a sync.
    latencies[index].quorum_latency += Milliseconds(
        peers_.try_call(voters[index], ReadLatencyCall{}, start + kProbeTimeout, stop_token)
            .value_or(0));
  });
  const std::scoped_lock lock(mutex_);
  std::map<std::string, SlowVoterDetector> detectors;
  for (const auto& [voter, latency] : latencies) {
    SlowVoterDetector& detector = detectors[voter.name] = detectors_by_name_[voter.name];
    detector.record_round(Clock::now(), latency, latencies);
  }
  detectors_by_name_ = std::move(detectors);
}

}  // namespace weir::replication
