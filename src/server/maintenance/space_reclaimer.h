#pragma once

#include <set>
#include <stop_token>

#include "replication/model/entry_deletions.h"
#include "server/durability/segment_replicator.h"

namespace weir::server {

enum class ReclaimScope : uint8_t {
  due,  // Those of visit_needed_rewrites().
  all,  // Every segment that holds a deleted entry.
};

struct ReclaimResult {
  uint64_t rewritten_segment_count = 0;
  uint64_t written_bytes = 0;
  uint64_t freed_bytes = 0;  // On each voter, once the replaced files are removed.
};

// Visits the deletions of the segments whose rewrite frees enough (rewrite_policy.h), and then of
// those that are known to be damaged, since the damage may be in a deleted entry.
void visit_needed_rewrites(Repository& repository, const replication::State& state,
                           replication::EntryDeletionVisitor visitor);

// Rewrites segments without their deleted entries, in steps that are committed one by one. A step
// changes no object, so no push can get in its way, and any voter can take the next. The steps that
// need the least space go first. Not thread-safe.
class SpaceReclaimer {
 public:
  // The references must outlive the reclaimer.
  SpaceReclaimer(const SegmentReplicator& replicator, const DiskSpace& disk, Repository& repository,
                 ReclaimScope scope)
      : replicator_(replicator), disk_(disk), repository_(repository), scope_(scope) {}

  // Returns nullopt if nothing is left. A segment that cannot be read is passed over, and its error
  // is thrown in place of that result. Throws io_failure if no step fits on the disk now.
  std::optional<ReclaimResult> run_step(const std::stop_token& stop_token);

 private:
  struct Step {
    std::vector<storage::SegmentPointer> sources;
    uint64_t retained_bytes = 0;
  };

  Step choose_step(const Snapshot& snapshot) const;

  const SegmentReplicator& replicator_;
  const DiskSpace& disk_;
  Repository& repository_;
  const ReclaimScope scope_;
  std::optional<Error> read_error_;  // After the first, each step has one source.
  std::set<Bytes> unreadable_segment_ids_;
};

}  // namespace weir::server
