#pragma once

#include "replication/state/table.h"
#include "storage/segment/segment_store.h"

namespace weir::server {

// Gets the committed segments, and byte ranges of them, that this node lacks. Thread-safe.
class SegmentSupplier {
 public:
  virtual ~SegmentSupplier() = default;

  // Downloads `part` of a segment into `store`.
  // Throws unavailable if no source has an intact copy, and io_failure if it cannot be stored.
  virtual storage::SegmentPointer fetch_segment(replication::RepositoryId repository_id,
                                                storage::SegmentStore& store,
                                                const storage::SegmentId& id,
                                                storage::SegmentPart part) = 0;

  // ObjectReader::find_chunk_segments() on another voter, after a read barrier there.
  // Throws unavailable.
  virtual std::vector<storage::SegmentId> find_chunk_segments(
      replication::RepositoryId repository_id, std::span<const git::ObjectId> chunk_ids) = 0;

  // Answers another node's range reader with up to `length` bytes, which that node checks. It asks
  // no peer for them. Throws not_found.
  virtual Bytes read_range_for_peer(replication::RepositoryId /*repository_id*/,
                                    storage::SegmentStore& store, const storage::SegmentId& id,
                                    uint64_t offset, uint64_t length) {
    return store.read_unchecked_range(id, offset, length);
  }

  // Stores a voter's file of the history index at `path`, if it can.
  virtual void copy_history_index(replication::RepositoryId /*repository_id*/,
                                  const Path& /*path*/) {}

  // `segments` have just left the repository's catalog. It must not block.
  virtual void handle_removed_segments(replication::RepositoryId /*repository_id*/,
                                       std::span<const storage::SegmentPointer> /*segments*/) {}

  // Returns the reader for the absent and damaged bytes of a repository's segments.
  virtual std::shared_ptr<storage::RemoteRangeReader> make_range_reader(
      replication::RepositoryId repository_id) = 0;
};

}  // namespace weir::server
