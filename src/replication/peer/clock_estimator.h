#pragma once

#include <optional>
#include <vector>

#include "util/clock.h"

namespace weir::replication {

// What the voters reported in one round. Each value is a Unix time minus this node's
// get_boot_time().
struct ClockSample {
  size_t voter_count = 0;
  std::vector<Milliseconds> wall_offsets;     // Of their wall clocks.
  std::vector<Milliseconds> cluster_offsets;  // Of their own established estimates.
};

// Decides what time it is. Once established, the time runs on the monotonic clock, and stays as it
// is while any one voter's wall clock confirms it, so wrong clocks on most voters expire no token.
// It follows the median only when that has disagreed for a whole day. No I/O. Not thread-safe.
class ClockEstimator {
 public:
  // `sample` must have the wall clocks of a majority.
  void record_sample(Clock::time_point now, ClockSample sample);

  // Unix time minus the monotonic clock. Empty before the first sample.
  std::optional<Milliseconds> get_offset() const { return offset_; }
  // The latest offset that may be right. It equals get_offset() once that is established.
  Milliseconds get_max_offset() const { return max_offset_; }
  bool is_established() const { return is_established_; }

 private:
  std::optional<Milliseconds> offset_;
  Milliseconds max_offset_{0};
  bool is_established_ = false;
  Clock::time_point agreement_time_;  // When the median last agreed with `offset_`.
};

}  // namespace weir::replication
