#pragma once

#include <set>

#include "replication/replicated_log.h"
#include "server/repository/segment_supplier.h"
#include "server/tier/bucket_reader.h"

namespace weir::proto {
class OffloadedSegment;
class Upload;
}  // namespace weir::proto

namespace weir::server {

// A voter's supplier when it has an object store. It asks the store for what the log says is there,
// and the other voters, with their caches, for everything else and for what the store fails to
// give. If the store's object is damaged and no voter has the bytes, it throws corruption.
class TieredSupplier final : public SegmentSupplier {
 public:
  // The arguments must outlive the supplier and its range readers.
  TieredSupplier(replication::ReplicatedLog& log, SegmentSupplier& peers, Bucket& bucket,
                 BucketReader& reader)
      : log_(log), peers_(peers), bucket_(bucket), reader_(reader) {}

  storage::SegmentPointer fetch_segment(replication::RepositoryId repository_id,
                                        storage::SegmentStore& store, const storage::SegmentId& id,
                                        storage::SegmentPart part) override;
  std::shared_ptr<storage::RemoteRangeReader> make_range_reader(
      replication::RepositoryId repository_id) override;

  // Evicted bytes come from this voter's cache or the store.
  Bytes read_range_for_peer(replication::RepositoryId repository_id, storage::SegmentStore& store,
                            const storage::SegmentId& id, uint64_t offset,
                            uint64_t length) override;
  std::vector<storage::SegmentId> find_chunk_segments(
      replication::RepositoryId repository_id, std::span<const git::ObjectId> chunk_ids) override {
    return peers_.find_chunk_segments(repository_id, chunk_ids);
  }

  void copy_history_index(replication::RepositoryId repository_id, const Path& path) override {
    peers_.copy_history_index(repository_id, path);
  }

  // The uploads for which a read has failed its check since the previous call.
  std::vector<proto::Upload> take_suspect_uploads();

 private:
  class RangeReader;
  using StoreRead = absl::FunctionRef<void(const std::string& key, const proto::OffloadedSegment&)>;

  // After the log has gone back, the only copy may be an object whose record was lost. Installs the
  // whole segment from such an object, or returns null.
  storage::SegmentPointer try_fetch_unrecorded_object(replication::RepositoryId repository_id,
                                                      storage::SegmentStore& store,
                                                      const storage::SegmentId& id);
  Bytes read_evicted_range(replication::RepositoryId repository_id, const storage::Segment& segment,
                           uint64_t offset, uint64_t length);
  // Returns false if `state` has no record of the segment.
  bool try_read_store(const replication::State& state, replication::RepositoryId repository_id,
                      const storage::SegmentId& id, StoreRead read_store);
  void read_store_or_peers(replication::RepositoryId repository_id, const storage::SegmentId& id,
                           StoreRead read_store, absl::FunctionRef<void()> read_peers);

  replication::ReplicatedLog& log_;
  SegmentSupplier& peers_;
  Bucket& bucket_;
  BucketReader& reader_;
  std::mutex mutex_;                 // Guards `suspect_uploads_`.
  std::set<Bytes> suspect_uploads_;  // Encoded.
};

}  // namespace weir::server
