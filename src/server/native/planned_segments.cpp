#include "server/native/planned_segments.h"

#include "server/native/history_plan.h"
#include "server/repository/reader_grace_period.h"

namespace weir::server {

void lease_planned_segments(Repository& repository, const wire::HistoryPlan& plan) {
  const Milliseconds duration =
      get_reader_grace_period(repository.get_replica().get_options().retention);
  for (const wire::HistorySlice& slice : plan.slices) {
    for (const storage::HistoryRun& run : decode_history_key(slice.key)) {
      repository.get_ledger().add_lease(run.segment_id, duration);
    }
  }
}

storage::SegmentPointer open_planned_segment(Repository& repository, const storage::SegmentId& id) {
  storage::SegmentPointer segment = repository.get_objects().open_reader().find_segment(id);
  segment = segment ? segment : repository.read_snapshot().objects.find_segment(id);
  segment = segment ? segment : repository.get_segment_store().find_segment(id);
  try {
    return segment ? segment : repository.fetch_segment(id, storage::SegmentPart::tail);
  } catch (const Error& error) {
    throw Error(ErrorCode::not_found, "segment {} is no longer in the repository ({})", id,
                error.what());
  }
}

}  // namespace weir::server
