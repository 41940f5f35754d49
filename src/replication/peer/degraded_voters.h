#pragma once

#include <map>
#include <string>

#include "util/clock.h"

namespace weir::replication {

// Decides which voters are *degraded*: their quorum latency (latency_monitor.h) has for a while
// been high, and several times that of a majority. So no majority is ever degraded. The limits are
// stricter than those for a leader, since requests leave a degraded voter. No I/O. Not thread-safe.
class DegradedVoters {
 public:
  static constexpr Milliseconds kMinLatency{200};

  // `latencies_by_name` has those of the `voter_count` voters that answered in this round.
  void record_round(Clock::time_point now,
                    const std::map<std::string, Milliseconds>& latencies_by_name,
                    size_t voter_count);

  bool contains(const std::string& voter_name) const;

 private:
  Clock::time_point round_time_;
  std::map<std::string, Clock::time_point> slow_since_by_name_;
};

}  // namespace weir::replication
