// The work that keeps the object store equal to the log. Each function is safe when several voters
// run it at once, and throws unavailable or conflict.

#pragma once

#include "replication/model/offloaded_segments.h"
#include "server/durability/borrower_poll.h"
#include "server/durability/segment_replicator.h"
#include "server/tier/bucket.h"

namespace weir::server {

// Reads one recorded object in full. If it is wrong twice, or the store keeps failing one of its
// blocks, it records the damage, so that the voters take the segment back and upload it again, and
// returns false.
bool scrub_upload(Bucket& bucket, Repository& repository, const proto::Upload& upload,
                  absl::FunctionRef<void(uint64_t)> on_progress);

// Releases some of the records whose repository has been erased, which schedules the deletion of
// their objects. Returns whether there were any.
bool release_erased_uploads(replication::ReplicatedLog& log);

// While the tier is off: releases some of the repository's records whose segments a majority of the
// voters has whole, after it has read and checked this voter's copies. Returns whether there were
// any.
bool release_uploads(const SegmentReplicator& replicator, Repository& repository);

// BorrowerPoll::find_borrowed_segments().
using BorrowQuery =
    absl::FunctionRef<BorrowedSegments(Repository&, std::span<const storage::SegmentId>)>;

// Deletes some of the objects whose deletion was scheduled at least `grace_period` ago. Returns
// their number. It postpones those of `repositories` of which this voter misses a segment: after a
// recovery, the copies that replaced them may be lost. It postpones the object of a replaced
// segment while this or another node borrows that segment, until kMaxBorrowDuration after the
// replacement. It deletes no inherited object, and nothing unless check_sole_writer() holds.
size_t delete_scheduled_objects(Bucket& bucket, replication::ReplicatedLog& log,
                                std::span<const RepositoryPointer> repositories,
                                Milliseconds grace_period, BorrowQuery find_borrowed);

// Schedules the deletion of this cluster's objects that nothing needs: those of failed uploads and
// of erased repositories. It lists them all, and makes the uploads in progress fail. Returns the
// keys of the objects that the log knows nothing of, which are kept.
std::vector<std::string> discard_unused_objects(Bucket& bucket, replication::ReplicatedLog& log);

}  // namespace weir::server
