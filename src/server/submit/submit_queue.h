#pragma once

#include <condition_variable>
#include <deque>
#include <map>

#include "server/durability/segment_replicator.h"
#include "server/repository/repository.h"
#include "wire/submit.pb.h"

namespace weir::server {

// Lands the submits of each branch in the order of their arrival. The first that waits lands the
// others with it, as one segment and one log entry. Queues on several voters are safe, and only
// repeat work. Thread-safe.
class SubmitQueue {
 public:
  // Sets a hold (branch_holds.h) on every voter that answers.
  using HoldSetter = std::function<void(const proto::BranchHold&)>;

  // The references must outlive the queue.
  SubmitQueue(const SegmentReplicator& replicator, HoldSetter set_hold, Metrics& metrics);

  // The objects of `request` are committed. After an exception it may or may not land.
  // Returns nullopt, with no effect, if `should_leave` returns true before an attempt to land it.
  std::optional<proto::SubmitResult> try_land_submit(Repository& repository,
                                                     const proto::SubmitRequest& request,
                                                     absl::FunctionRef<bool()> should_leave);

 private:
  struct Entry;
  using Batch = std::vector<Entry*>;

  // Sets the results of the first entries of `batch`, and returns their number. If the first one
  // leaves the queue, it has none.
  size_t land_batch(Repository& repository, const Batch& batch);
  // Returns 0 if the branch, a lock or a rule changed meanwhile.
  size_t try_land_batch(Repository& repository, const Batch& batch, bool needs_exact_lock_fence);

  const SegmentReplicator& replicator_;
  const HoldSetter set_hold_;
  prometheus::Counter& batch_count_;
  prometheus::Counter& repeated_batch_count_;

  std::mutex mutex_;  // Guards the fields below and Entry::is_done.
  // The first entry of a queue is landing a batch. No queue is empty.
  std::map<std::pair<replication::RepositoryId, std::string>, std::deque<Entry*>> queues_;
};

}  // namespace weir::server
