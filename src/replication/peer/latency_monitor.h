// Finds out whether the leader's link slows the cluster. Every append passes through
// the leader, and Raft keeps a leader for as long as its heartbeats arrive, however late.

#pragma once

#include <array>
#include <map>

#include "platform/threads.h"
#include "replication/peer/degraded_voters.h"
#include "replication/peer/voter_client.h"

namespace weir::replication {

// A voter's quorum latency is the round-trip time within which a majority, with itself, answers it,
// plus the time that its disk needs for a sync.
struct VoterLatency {
  Member voter;
  Milliseconds quorum_latency{0};
};

// Decides when a voter has been much slower than another for a while. No I/O. Not thread-safe.
class SlowVoterDetector {
 public:
  // `others` holds the voters that answered in this round.
  void record_round(Clock::time_point now, Milliseconds own_latency,
                    std::vector<VoterLatency> others);

  // The voters that have been much faster than this one for a while, the fastest first.
  std::vector<Member> list_faster_voters() const;

 private:
  std::vector<VoterLatency> others_;  // Of the last round that had an answer.
  std::vector<Member> faster_voters_;
  std::optional<Clock::time_point> slow_since_;
  bool is_persistent_ = false;
};

// Measures this voter's quorum latency several times a second. Thread-safe.
class LatencyMonitor {
 public:
  // The arguments must outlive the monitor. It measures less often while `is_follower` returns
  // true, which must not wait for the disk: that would stop the measurements when they matter.
  LatencyMonitor(const ReplicaOptions& options, VoterClient& peers,
                 std::function<bool()> is_follower);

  Milliseconds get_quorum_latency() const;
  std::vector<Member> list_faster_voters() const;
  bool is_degraded(const std::string& voter_name) const;
  // Whether this voter is degraded, its disk alone is slow enough for that, and a majority of the
  // voters has a quorum without it. Only if the first two hold does it ask the others.
  bool has_degraded_disk() const;

  // Asks the active voters now. The count includes this voter.
  size_t count_reachable_voters(const std::stop_token& stop_token) const;
  // The voters that reach more voters than this one did both before and after they were asked.
  std::vector<Member> list_better_connected_voters(const std::stop_token& stop_token) const;

 private:
  void measure_round(const std::stop_token& stop_token);
  void measure_disk();
  // Requires `mutex_`.
  Milliseconds get_disk_latency() const;

  const ReplicaOptions& options_;
  VoterClient& peers_;
  const std::function<bool()> is_follower_;

  mutable std::mutex mutex_;  // Guards the fields up to the tasks.
  Milliseconds quorum_latency_;
  SlowVoterDetector detector_;
  DegradedVoters degraded_voters_;
  std::vector<VoterLatency> reachable_others_;  // Those that answered in the last round.
  std::array<Milliseconds, 2> sync_times_{};    // Of the latest probes, the newest last.
  std::optional<Clock::time_point> sync_start_time_;

  PeriodicTask task_;
  PeriodicTask disk_task_;
};

// On an edge: times a read barrier on each voter and adds its quorum latency, which includes its
// disk, to find those that answer but are much slower than another. Thread-safe.
class SlowVoterMonitor {
 public:
  // `peers` must outlive the monitor.
  explicit SlowVoterMonitor(VoterClient& peers);

  bool is_slow(const std::string& voter_name) const;

 private:
  void measure_round(const std::stop_token& stop_token);

  VoterClient& peers_;
  mutable std::mutex mutex_;  // Guards `detectors_by_name_`.
  std::map<std::string, SlowVoterDetector> detectors_by_name_;
  PeriodicTask task_;
};

}  // namespace weir::replication
