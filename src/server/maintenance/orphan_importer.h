// Replaces a *lost* segment, which the catalog names and no voter supplies, by the objects in this
// voter's *orphans*: segment files from before its start that the catalog does not name. A recovery
// that abandons a merge leaves both, since one history has the merge's sources and one its output.
//
// Safety argument. Objects are found by id. If the table of each lost segment is readable, all
// their live entries stay, so the change is a compaction. Otherwise everything stays that a root or
// a remaining object refers to (replication/model/lost_segments.h). If one such object is in no
// file, nothing changes. So a segment that is wrongly taken for lost costs only work.

#pragma once

#include <map>

#include "server/durability/segment_replicator.h"
#include "server/repository/registry.h"
#include "util/retry.h"

namespace weir::server {

// It works on a thread of its own, and only on a voter of a cluster that has been recovered.
class OrphanImporter {
 public:
  // The arguments must outlive the importer.
  OrphanImporter(RepositoryRegistry& repositories, const SegmentReplicator& replicator,
                 const DiskSpace& disk);

 private:
  // An attempt may read every tree of the repository.
  struct RetryState {
    Backoff backoff;
    Deadline next_attempt;
  };

  void import_into_repositories(const std::stop_token& stop_token);
  void import_if_due(Repository& repository, const std::stop_token& stop_token);

  RepositoryRegistry& repositories_;
  const SegmentReplicator& replicator_;
  const DiskSpace& disk_;
  std::map<replication::RepositoryId, RetryState> retry_states_;
  PeriodicTask task_;
};

}  // namespace weir::server
