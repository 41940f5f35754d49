#include "server/durability/segment_receiver.h"

#include <absl/cleanup/cleanup.h>

#include "replication/model/receipts.h"

namespace weir::server {

using storage::SegmentId;

proto::Receipt SegmentReceiver::store_segment(Repository& repository, const SegmentId& id,
                                              uint64_t size_bytes, SpaceUse use, Source& input) {
  storage::SegmentPointer segment;  // It stays open, so that the receipt need not read it again.
  {
    const DiskSpace::Allocation allocation(disk_, size_bytes, use);
    // A failure after the rename leaves a file too.
    const absl::Cleanup add_file = [&] { repository.get_ledger().add_file(id); };
    MissingSegments::Arrival arrival(repository.get_missing_segments(), id, input);
    segment = repository.get_segment_store().install(id, storage::SegmentPart::whole, arrival);
  }
  return issue_receipt(repository, id);
}

proto::Receipt SegmentReceiver::sync_segment(Repository& repository, storage::Segment& segment) {
  {
    const absl::Cleanup add_file = [&] { repository.get_ledger().add_file(segment.get_id()); };
    segment.make_durable();
  }
  return issue_receipt(repository, segment.get_id());
}

proto::Receipt SegmentReceiver::confirm_segments(Repository& repository,
                                                 std::span<const SegmentId> ids) {
  // With a stale state, this voter could still evict a segment that it has confirmed.
  repository.get_replica().read_current_state();
  proto::Receipt receipt = issue_receipt(repository, ids);
  // The writer of a file may have died between the rename and this sync.
  sync_directory(repository.get_segment_store().get_directory());
  return receipt;
}

proto::Receipt SegmentReceiver::issue_receipt(Repository& repository,
                                              std::span<const SegmentId> ids) {
  incarnation_.record_in_log();
  proto::Receipt receipt;
  receipt.set_voter_name(incarnation_.get_voter_name());
  receipt.set_incarnation_id(incarnation_.get_id());
  receipt.set_serial(incarnation_.allocate_receipt_serial());
  for (const SegmentId& id : ids) {
    if (repository.get_ledger().try_add_receipt(id, receipt.serial()) &&
        repository.get_segment_store().has_whole_file(id)) {
      admit_segment(repository, id);
      receipt.add_segment_ids(Bytes(id.get_bytes()));
    }
  }
  return receipt;
}

void SegmentReceiver::admit_segment(Repository& repository, const SegmentId& id) {
  // The segments of a restore come from one catalog, and commit only into an empty repository.
  if (!id.find_push_nonce() || repository.get_ledger().has_restore_lease(id)) {
    return;
  }
  if (std::unique_lock lock(mutex_); !loaded_repository_ids_.contains(repository.get_id())) {
    lock.unlock();
    // The logged incarnation has revoked the earlier receipts, so this state has all their uses.
    const replication::StatePtr state = repository.get_replica().get_state();
    repository.catch_up({state, replication::get_repository(*state, repository.get_id())});
    lock.lock();
    loaded_repository_ids_.insert(repository.get_id());
  }
  const storage::SegmentPointer segment = repository.get_segment_store().find_segment(id);
  if (!segment) {
    throw Error(ErrorCode::unavailable, "segment {} has been removed", id);
  }
  repository.get_pending_segments().admit(segment);
}

proto::Receipt SegmentReceiver::issue_receipt(Repository& repository, const SegmentId& id) {
  proto::Receipt receipt = issue_receipt(repository, {&id, 1});
  if (receipt.segment_ids().empty()) {
    throw Error(ErrorCode::unavailable, "segment {} was removed as unused while it arrived", id);
  }
  return receipt;
}

}  // namespace weir::server
