#pragma once

#include "server/native/record_cache.h"
#include "server/node/services.h"
#include "wire/checkout.h"

namespace weir::server {

// When a repository's default branch moves by many files, builds the records from the old tip to
// the new one before the fleet asks for them. Each node builds the slices that clients' affinity
// sends to it, so the cluster does the work once. It only warms caches, so a failure costs only
// time.
class StormPreparer {
 public:
  // The arguments must outlive the preparer. It prepares at most `max_bytes` of records for a move.
  StormPreparer(Services& services, DiffCache& diffs, RecordCache& records, uint64_t max_bytes);

 private:
  void follow_branches(const std::stop_token& stop_token);
  void prepare(Repository& repository, const git::ObjectId& old_commit,
               const git::ObjectId& new_commit, const std::stop_token& stop_token);
  std::vector<wire::CheckoutSlice> list_own_slices(const wire::CheckoutPlan& plan) const;

  Services& services_;
  DiffCache& diffs_;
  RecordCache& records_;
  const uint64_t max_bytes_;
  prometheus::Counter& move_count_;
  std::map<replication::RepositoryId, git::ObjectId> tips_;
  PeriodicTask task_;
};

}  // namespace weir::server
