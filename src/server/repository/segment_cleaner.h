// Deletes the segment files that no catalog needs.
//
// Safety argument. A file is deleted only if the log has decided that its segment can never again
// be in the catalog: it was removed from the catalog, or it is uncommitted and of an earlier epoch.
// A stale state only delays that decision. Readers on this node pin the file themselves. Readers on
// nodes that hold only the tail need this node's copy, so those nodes are asked first.

#pragma once

#include <map>

#include "server/node/services.h"

namespace weir::server {

class SegmentCleaner {
 public:
  explicit SegmentCleaner(Services& services);

 private:
  struct RepositoryProgress {
    replication::Epoch scanned_epoch = 0;
    Deadline next_scan;
    std::map<storage::SegmentId, Clock::time_point> unneeded_since;
  };

  void clean_repositories(const std::stop_token& stop_token);
  void find_unneeded_segments(Repository& repository, RepositoryProgress& progress);
  void remove_unneeded_segments(Repository& repository, RepositoryProgress& progress);

  Services& services_;
  prometheus::Counter& removed_count_;
  std::map<replication::RepositoryId, RepositoryProgress> progress_;  // Used by the task only.
  PeriodicTask task_;
};

}  // namespace weir::server
