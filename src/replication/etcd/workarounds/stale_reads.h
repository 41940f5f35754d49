// etcd 3.4.23 repeats a slow ReadIndex request under the same id. A leader that was replaced during
// a stall can then take old acknowledgements for new ones and answer a read from its old state
// (etcd-io/etcd#20418). A leader change takes an election timeout, so a read that ends later than
// that after the last trusted one began must be repeated as a Raft proposal, which only a real
// quorum commits.

#pragma once

#include <atomic>

#include "util/clock.h"

namespace weir::replication {

// Thread-safe.
class StaleReadGuard {
 public:
  explicit StaleReadGuard(Milliseconds election_timeout) : election_timeout_(election_timeout) {}

  // Calls `read`, and returns its result if that can be trusted, or else the result of `propose`.
  auto read_linearizably(const auto& read, const auto& propose) {
    const Clock::time_point start = Clock::now();
    const Clock::time_point previous_trusted_time = trusted_time_;
    if (auto result = read(); Clock::now() < previous_trusted_time + election_timeout_) {
      trusted_time_ = start;
      return result;
    }
    auto result = propose();
    trusted_time_ = Clock::now();
    return result;
  }

 private:
  const Milliseconds election_timeout_;
  // The member was in touch with a real leader at this time.
  std::atomic<Clock::time_point> trusted_time_{Clock::time_point::min()};
};

}  // namespace weir::replication
