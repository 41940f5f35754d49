#pragma once

#include "server/durability/borrower_poll.h"
#include "server/durability/segment_replicator.h"
#include "server/repository/scrubber.h"
#include "server/tier/s3_bucket.h"
#include "server/tier/segment_evictor.h"
#include "server/tier/segment_uploader.h"
#include "server/tier/tiered_supplier.h"

namespace weir::server {

// A voter's access to the object store. Thread-safe, except as its parts say.
struct TierAccess {
  // The references must outlive it. `peers` supplies what the store does not.
  TierAccess(const TierOptions& options, replication::ReplicatedLog& log, SegmentSupplier& peers,
             const DiskSpace& disk, Metrics& metrics);

  const DiskSpace& disk_space;
  const uint64_t daily_scrub_bytes;
  S3Bucket bucket;
  BucketReader reader;
  TieredSupplier supplier;
  SegmentUploader uploader;
  SegmentEvictor evictor;
};

// The background work of the object-store tier (docs/operators/object-store.md). Every voter
// evicts; the one whose etcd member leads also uploads, deletes and scrubs. Thread-safe.
class TierWorker {
 public:
  // The references must outlive the worker. Stop the bucket before destroying it.
  TierWorker(TierAccess& access, RepositoryRegistry& repositories,
             const SegmentReplicator& replicator, BorrowerPoll& borrowers, ScrubRate scrub_rate,
             Metrics& metrics);

  // Returns when the bucket has been searched once for a recovery of this cluster, or that has
  // failed, or at a short timeout.
  void wait_for_history_check() const;

  // The latest failure of each activity that has not succeeded since. Empty if there is none.
  std::string describe_problems() const;

 private:
  bool is_leader() const;
  void run_activity(const std::string& name, absl::FunctionRef<void()> activity);
  void upload_segments(const std::stop_token& stop_token);
  void remove_objects(const std::stop_token& stop_token);
  void store_writer_token();
  void check_history();
  void evict_segments();
  void erase_unrecorded_blocks();
  void update_shortage_cause();
  void scrub_objects(const std::stop_token& stop_token);
  void scrub_object(const proto::Upload& upload, absl::FunctionRef<void(uint64_t)> on_progress);

  TierAccess& access_;
  RepositoryRegistry& repositories_;
  replication::Replica& replica_;
  const SegmentReplicator& replicator_;
  BorrowerPoll& borrowers_;
  const ScrubRate scrub_rate_;
  prometheus::Counter& deleted_count_;
  prometheus::Counter& scrubbed_bytes_;
  Deadline next_listing_;          // Used by `upload_task_` only.
  Deadline next_unmerged_search_;  // Likewise.
  Deadline next_writer_token_;     // Used by `token_task_` only.
  Deadline next_history_check_;    // Likewise.
  Deadline next_shortage_update_;  // Used by `eviction_task_` only.
  Deadline next_block_erasure_;    // Likewise.
  std::atomic<size_t> unknown_object_count_ = 0;
  std::atomic<bool> has_tried_history_check_ = false;

  mutable std::mutex mutex_;                     // Guards `problems_`.
  std::map<std::string, std::string> problems_;  // By activity.

  PeriodicTask upload_task_;
  PeriodicTask eviction_task_;
  PeriodicTask scrub_task_;
  PeriodicTask token_task_;
};

}  // namespace weir::server
