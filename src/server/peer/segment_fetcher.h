#pragma once

#include "replication/state/table.h"
#include "storage/segment/segment_store.h"
#include "util/single_flight.h"

namespace weir::server {

class EdgeCache;
class PeerClient;

// Gets segments, and byte ranges of segments, from other nodes. Thread-safe.
class SegmentFetcher {
 public:
  // `edge_cache` is null on a voter. Both must outlive the fetcher and its range readers.
  SegmentFetcher(PeerClient& peers, EdgeCache* edge_cache)
      : peers_(peers), edge_cache_(edge_cache) {}

  // Downloads `part` of a segment into `store`. Concurrent calls share one download.
  // Throws unavailable if no peer has an intact copy, and io_failure if it cannot be stored.
  storage::SegmentPointer fetch_segment(replication::RepositoryId repository_id,
                                        storage::SegmentStore& store, const storage::SegmentId& id,
                                        storage::SegmentPart part);

  // Returns the reader for the absent and damaged bytes of a repository's segments.
  std::shared_ptr<storage::RemoteRangeReader> make_range_reader(
      replication::RepositoryId repository_id);

 private:
  PeerClient& peers_;
  EdgeCache* const edge_cache_;
  SingleFlight<std::string, storage::SegmentPointer> downloads_;  // By request target.
};

}  // namespace weir::server
