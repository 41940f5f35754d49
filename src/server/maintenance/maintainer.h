#pragma once

#include <tbb/task_arena.h>

#include "server/maintenance/compactor.h"
#include "server/maintenance/garbage_collection.h"

namespace weir::server {

// Runs compaction and garbage collection in the background, while this node's etcd member leads.
// Leadership only avoids duplicate work: the commands in the log make any overlap safe.
// Thread-safe.
class Maintainer {
 public:
  explicit Maintainer(Services& services);

  // Makes the work in progress, and later calls, throw unavailable.
  void stop() { stop_source_.request_stop(); }

  // Runs one full cycle on this node, after any other maintenance here, and repeats it a few times
  // if pushes get in the way. Throws conflict or unavailable.
  CollectionResult collect_now(Repository& repository);

 private:
  // What automatic collection remembers about one repository.
  struct Schedule {
    Deadline next_cycle;
    Deadline next_epoch;  // When a cycle that deletes nothing must advance the epoch.
  };

  // A thread that merges one tier.
  struct Lane {
    Compactor compactor;
    std::mutex mutex;  // Held during a merge, and during a collection.
  };

  // Calls `maintain` for each repository while this node leads. A failure skips only that one.
  void for_each_repository(std::string_view activity,
                           absl::FunctionRef<void(Repository&)> maintain);
  void compact_repositories(Lane& lane);
  void collect_if_due(Repository& repository);
  CollectionResult run_cycle(Repository& repository, CollectionOptions options);

  Services& services_;
  const Milliseconds collection_interval_;
  prometheus::Counter& cycle_count_;
  prometheus::Counter& deleted_object_count_;
  prometheus::Counter& freed_bytes_;
  prometheus::Counter& failure_count_;
  std::stop_source stop_source_;
  tbb::task_arena arena_;  // Leaves most cores to requests.

  // Lock order: `large_lane_`, then `small_lane_`.
  Lane large_lane_;
  Lane small_lane_;
  std::map<replication::RepositoryId, Schedule> schedules_;  // Used by `collection_task_` only.

  PeriodicTask small_merge_task_;
  PeriodicTask large_merge_task_;
  PeriodicTask collection_task_;
};

}  // namespace weir::server
