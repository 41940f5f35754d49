#pragma once

#include <mutex>

#include "util/clock.h"

namespace weir::client {

struct SyncStart {
  Clock::time_point time = Clock::now();
  std::chrono::system_clock::time_point wall_time = std::chrono::system_clock::now();
};

// Tells when the current sync began, by which nodes order their queues. A sync is a series of
// downloads with no long pause, so a process that runs for days has many. Thread-safe.
class SyncTimer {
 public:
  // Longer than the local work between two transfers of one command.
  static constexpr std::chrono::seconds kMaxPause{30};

  // Returns the start of the download's sync. Call end_download() afterwards.
  SyncStart begin_download(const SyncStart& now) {
    const std::scoped_lock lock(mutex_);
    if (download_count_++ == 0 && now.time > end_time_) {
      start_ = now;
    }
    return start_;
  }

  void end_download(Clock::time_point now) {
    const std::scoped_lock lock(mutex_);
    --download_count_;
    end_time_ = now + kMaxPause;
  }

 private:
  std::mutex mutex_;
  size_t download_count_ = 0;
  SyncStart start_;
  Deadline end_time_ = Deadline::min();  // Of the sync, unless a download is in progress.
};

}  // namespace weir::client
