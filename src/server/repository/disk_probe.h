#pragma once

#include <atomic>

#include "platform/file.h"
#include "platform/threads.h"

namespace weir::server {

// Finds out whether writes to a directory hang. It writes only while is_stalled() is being called.
// Thread-safe.
class DiskProbe {
 public:
  explicit DiskProbe(Path directory);

  // Whether a small write has been in progress for several seconds. It never blocks.
  bool is_stalled();

 private:
  void run_probe();

  const Path directory_;
  std::atomic<bool> is_requested_ = false;
  std::atomic<Deadline> probe_deadline_ = Deadline::max();  // The maximum between probes.
  PeriodicTask task_;
};

}  // namespace weir::server
