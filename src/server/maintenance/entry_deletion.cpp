#include "server/maintenance/entry_deletion.h"

#include "server/maintenance/rewrite_policy.h"

namespace weir::server {

proto::EntryDeletion make_entry_deletion(Repository& repository, const replication::State& state,
                                         const storage::Segment& segment, const Roaring& indexes) {
  const ByteView id = segment.get_id().get_bytes();
  const auto previous = find_entry_deletion(state, repository.get_id(), id);
  storage::DeletedEntries deleted =
      previous ? storage::DeletedEntries::decode(id, previous->entry_indexes())
               : storage::DeletedEntries{segment.get_id()};
  deleted.indexes |= indexes;
  const RewriteEstimate estimate = estimate_rewrite(segment.get_table(), deleted.indexes);
  proto::EntryDeletion deletion;
  deletion.set_segment_id(Bytes(id));
  deletion.set_entry_indexes(deleted.encode_indexes());
  deletion.set_deleted_bytes(estimate.freed_bytes);
  deletion.set_retained_bytes(estimate.written_bytes);
  deletion.set_is_rewrite_due(estimate.is_within_write_limit() ||
                              repository.is_segment_damaged(segment.get_id()));
  return deletion;
}

}  // namespace weir::server
