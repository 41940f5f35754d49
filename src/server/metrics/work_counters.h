// Counts the steps of the loops whose length must follow a request, and not the size of the
// repository or the number of its clients. The counts are of the whole process. Thread-safe.

#pragma once

#include <atomic>
#include <cstdint>

namespace weir::server {

struct WorkCounters {
  std::atomic<uint64_t> checked_object_count = 0;  // Objects that checks have read.
  std::atomic<uint64_t> scanned_ref_count = 0;     // Refs that were read to decide reachability.
  std::atomic<uint64_t> scanned_lock_count = 0;    // Locks that queries by path have read.
  std::atomic<uint64_t> watcher_wakeup_count = 0;
};

inline WorkCounters& get_work_counters() {
  static WorkCounters counters;
  return counters;
}

}  // namespace weir::server
