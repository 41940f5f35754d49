#pragma once

#include <tbb/task_arena.h>

#include "server/maintenance/compactor.h"
#include "server/maintenance/garbage_collection.h"
#include "server/maintenance/space_reclaimer.h"
#include "server/repository/registry.h"

namespace weir::server {

struct MaintenanceResult {
  CollectionResult collection;
  ReclaimResult reclaim;
};

// Runs compaction and garbage collection in the background, while this node's etcd member leads.
// Leadership only avoids duplicate work: the commands in the log make any overlap safe. Any voter
// takes over rewrites that do not progress, since the leader's disk may be the full one.
// Thread-safe.
class Maintainer {
 public:
  // The references must outlive the maintainer. It merges no segment of `final_segment_bytes`.
  Maintainer(RepositoryRegistry& repositories, const SegmentReplicator& replicator,
             const DiskSpace& disk, uint64_t final_segment_bytes, Metrics& metrics);

  // Makes the work in progress, and later calls, throw unavailable.
  void stop() { stop_source_.request_stop(); }

  // Runs one cycle on this node, after any other collection here, and then the rewrites of `scope`.
  // Throws conflict, unavailable, or io_failure if the disk has no space for the next rewrite.
  // If the cycle could not mark chunks, it throws that error after the rewrites.
  MaintenanceResult collect_now(Repository& repository, ReclaimScope scope);

  // The cause for each repository whose latest cycle has failed. Empty unless this node leads.
  std::string describe_problems() const;

 private:
  // What collection remembers about one repository.
  struct Progress {
    Deadline next_cycle;
    CollectionCheckpoint checkpoint;
    uint64_t first_due_index = 0;  // Of the EntryDeletion that is next to be rewritten.
    Clock::time_point first_due_time;
    Deadline next_reclaim;
    std::optional<Backoff> reclaim_backoff;  // Since the last success.
  };

  // The thread that merges one tier.
  struct MergeWorker {
    Compactor compactor;
    std::mutex mutex;  // Held during a merge, and during a sweep, which would make it fail.
  };

  bool is_leader() const;
  // Calls `maintain` for each repository. A failure skips only that one.
  void for_each_repository(std::string_view activity,
                           absl::FunctionRef<void(Repository&)> maintain);
  void compact_repositories(MergeWorker& worker);
  void collect_repositories();

  // The caller of these holds `collection_mutex_`.
  Progress& get_progress(Repository& repository);
  void collect_if_due(Repository& repository);
  void reclaim_if_due(Repository& repository);
  // Calls execute_cycle(), and records its outcome for describe_problems().
  CollectionResult run_cycle(Repository& repository);
  CollectionResult execute_cycle(Repository& repository);
  ReclaimResult reclaim_space(Repository& repository, ReclaimScope scope);

  RepositoryRegistry& repositories_;
  const SegmentReplicator& replicator_;
  const DiskSpace& disk_;
  const Milliseconds collection_interval_;
  prometheus::Counter& cycle_count_;
  prometheus::Counter& chunk_mark_count_;
  prometheus::Counter& deleted_object_count_;
  prometheus::Counter& written_bytes_;
  prometheus::Counter& freed_bytes_;
  prometheus::Counter& failure_count_;
  std::stop_source stop_source_;
  tbb::task_arena arena_;  // Leaves most cores to requests.

  mutable std::mutex problem_mutex_;  // Guards `problems_`. No other lock is taken under it.
  std::map<replication::RepositoryId, std::string> problems_;

  // Lock order: `collection_mutex_`, `large_worker_`, `small_worker_`.
  std::mutex collection_mutex_;  // Guards `progress_`.
  std::map<replication::RepositoryId, Progress> progress_;
  MergeWorker large_worker_;
  MergeWorker small_worker_;

  PeriodicTask small_merge_task_;
  PeriodicTask large_merge_task_;
  PeriodicTask collection_task_;
};

}  // namespace weir::server
