#pragma once

#include "server/repository/segment_supplier.h"
#include "util/single_flight.h"

namespace weir::server {

class EdgeCache;
class PeerClient;

// Gets segments, and byte ranges of segments, from other nodes. Thread-safe.
class SegmentFetcher final : public SegmentSupplier {
 public:
  // `edge_cache` is null on a voter. Both must outlive the fetcher and its range readers.
  SegmentFetcher(PeerClient& peers, EdgeCache* edge_cache)
      : peers_(peers), edge_cache_(edge_cache) {}

  // Concurrent calls share one download.
  storage::SegmentPointer fetch_segment(replication::RepositoryId repository_id,
                                        storage::SegmentStore& store, const storage::SegmentId& id,
                                        storage::SegmentPart part) override;

  std::vector<storage::SegmentId> find_chunk_segments(
      replication::RepositoryId repository_id, std::span<const git::ObjectId> chunk_ids) override;

  void copy_history_index(replication::RepositoryId repository_id, const Path& path) override;

  void handle_removed_segments(replication::RepositoryId repository_id,
                               std::span<const storage::SegmentPointer> segments) override;

  std::shared_ptr<storage::RemoteRangeReader> make_range_reader(
      replication::RepositoryId repository_id) override;

 private:
  PeerClient& peers_;
  EdgeCache* const edge_cache_;
  SingleFlight<std::string, storage::SegmentPointer> downloads_;  // By request target.
};

}  // namespace weir::server
