#include "replication/model/lost_segments.h"

#include "replication/model/retention.h"

namespace weir::replication {

uint64_t compute_reachability_checksum(const State& state, RepositoryId repository_id) {
  return compute_checksum(serialize(get_repository(state, repository_id).last_segment_index) +
                          serialize(list_gc_roots(state, repository_id)));
}

Empty ReplaceLostSegments::apply(State& state) const {
  const RepositoryId repository_id = replacement.repository_id;
  if (compute_reachability_checksum(state, repository_id) != reachability_checksum) {
    throw Error(ErrorCode::conflict, "the roots or the catalog of repository {} have changed",
                get_repository(state, repository_id).name);
  }
  const Epoch epoch = BeginSweep{repository_id, replacement.epoch}.apply(state);
  return CommitSweep{repository_id, epoch, replacement.removed_segment_ids,
                     replacement.added_segments}
      .apply(state);
}

}  // namespace weir::replication
