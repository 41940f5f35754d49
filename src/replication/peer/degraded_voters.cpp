#include "replication/peer/degraded_voters.h"

#include <algorithm>

#include "replication/model/members.h"

namespace weir::replication {
namespace {

constexpr int kMinSlowdown = 5;
constexpr std::chrono::seconds kMinDuration{2};

}  // namespace

void DegradedVoters::record_round(Clock::time_point now,
                                  const std::map<std::string, Milliseconds>& latencies_by_name,
                                  size_t voter_count) {
  std::map<std::string, Clock::time_point> slow_since_by_name;
  for (const auto& [name, latency] : latencies_by_name) {
    const size_t faster_count = std::ranges::count_if(latencies_by_name, [&](const auto& other) {
      return kMinSlowdown * other.second <= latency;
    });
    if (latency >= kMinLatency && faster_count >= get_majority(voter_count)) {
      slow_since_by_name.insert(*slow_since_by_name_.try_emplace(name, now).first);
    }
  }
  slow_since_by_name_ = std::move(slow_since_by_name);
  round_time_ = now;
}

bool DegradedVoters::contains(const std::string& voter_name) const {
  const auto entry = slow_since_by_name_.find(voter_name);
  return entry != slow_since_by_name_.end() && round_time_ - entry->second >= kMinDuration;
}

}  // namespace weir::replication
