// A voter can get a log entry before the segment that it adds, and serves no object of a repository
// until it has at least the tail of each segment. If the other voters are lost at that moment, only
// an earlier catalog of that repository is usable.

#pragma once

#include "replication/model/segments.h"

namespace weir::replication {

// Whether this voter has the segment or its tail.
using SegmentFileCheck = absl::FunctionRef<bool(RepositoryId, ByteView segment_id)>;

struct IncompleteRepository {
  RepositoryRecord record;
  std::vector<Bytes> absent_segment_ids;
  // The latest state in which the repository has no absent segment.
  std::optional<State> complete_state;
};

// Returns the repositories of the last of `states` that have a segment which neither this voter nor
// the object store has. `states` are in the order of the log.
std::vector<IncompleteRepository> find_incomplete_repositories(std::span<const State> states,
                                                               SegmentFileCheck has_file);

// Gives the repository in `state` the records that it has in `source`. A new history must follow.
void roll_back_repository(State& state, RepositoryId repository_id, const State& source);

}  // namespace weir::replication
