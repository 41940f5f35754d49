// Deletes the segment files that no catalog needs. It needs no free space, and its work does not
// depend on the size of the catalog, except for a rare listing of the directory.
//
// Safety argument. A file is deleted only if it has left the catalog, or if this node has revoked
// its receipts for it and the catalog still lacks it: a later command then counts other copies or
// fails (replication/model/receipts.h). Readers on this node pin the file themselves. Other nodes
// are asked first, because their readers may need this copy and their proposals would have to send
// it again. A wrong answer, or none, can fail a request but cannot lose data.
//
// After a recovery, a file of unknown origin may be the output of a lost merge, and so the last
// copy of a segment's content. A voter with free space keeps such files while it misses a segment.

#pragma once

#include <map>

#include "server/durability/borrower_poll.h"
#include "server/durability/incarnation.h"
#include "server/metrics/metrics.h"
#include "server/repository/repository.h"

namespace weir::server {

// Only get_unreferenced_bytes() is thread-safe.
class SegmentCleaner {
 public:
  // The arguments must outlive the cleaner.
  SegmentCleaner(Incarnation& incarnation, BorrowerPoll& borrowers, const DiskSpace& disk,
                 Metrics& metrics);

  // Call it about once a second, with all repositories. A failure skips only one of them.
  void clean_repositories(std::span<const RepositoryPointer> repositories, Clock::time_point now);

  // The size of the files outside the catalogs, as of the last call.
  uint64_t get_unreferenced_bytes() const { return unreferenced_bytes_; }

 private:
  struct UnreferencedFile {
    SegmentLedger::File file;
    uint64_t size_bytes = 0;
    Clock::time_point unchanged_since;
  };
  using UnreferencedFiles = std::map<storage::SegmentId, UnreferencedFile>;

  struct RepositoryProgress {
    Deadline next_listing;
    UnreferencedFiles files;
    // The lowest serial of the receipts that a command in progress may still need.
    uint64_t min_active_serial = UINT64_MAX;
  };

  void clean_repository(Repository& repository, RepositoryProgress& progress,
                        Clock::time_point now);
  // Takes the files out of `due_ids` whose removal would revoke a receipt that is still needed, in
  // any repository. Each file is postponed only for a limited time.
  void postpone_revocations(RepositoryProgress& progress, std::vector<storage::SegmentId>& due_ids,
                            Clock::time_point now);
  void remove_files(Repository& repository, std::span<const storage::SegmentId> ids,
                    UnreferencedFiles& files);

  Incarnation& incarnation_;
  BorrowerPoll& borrowers_;
  const DiskSpace& disk_;
  prometheus::Counter& removed_count_;
  std::map<replication::RepositoryId, RepositoryProgress> progress_;
  std::atomic<uint64_t> unreferenced_bytes_ = 0;
};

}  // namespace weir::server
