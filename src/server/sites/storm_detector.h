#pragma once

#include <array>

#include "util/clock.h"

namespace weir::server {

// Tells from the starts of one site's syncs that a storm has begun. A sync chooses its sources
// before its first large request, so a node that waited until it was busy would already have
// accepted hundreds of whole downloads (journal/sites.md). Not thread-safe.
class StormDetector {
 public:
  // A storm is this many starts within kStartWindow. It lasts for kStormDuration after the last.
  static constexpr size_t kMinStartCount = 8;
  static constexpr std::chrono::seconds kStartWindow{1};
  static constexpr std::chrono::seconds kStormDuration{30};

  StormDetector() { start_times_.fill(Clock::time_point::min()); }

  void record_sync_start(Clock::time_point now) {
    start_times_[oldest_index_] = now;
    oldest_index_ = (oldest_index_ + 1) % kMinStartCount;
    if (start_times_[oldest_index_] >= now - kStartWindow) {
      end_time_ = now + kStormDuration;
    }
  }

  bool is_in_storm(Clock::time_point now) const { return now < end_time_; }

 private:
  std::array<Clock::time_point, kMinStartCount> start_times_;
  size_t oldest_index_ = 0;
  Clock::time_point end_time_ = Clock::time_point::min();
};

}  // namespace weir::server
