// On an edge, gets delta records from other nodes instead of computing them.
//
// To compute a delta an edge must fetch both blobs, in whole cache blocks: for edited text that is
// tens of times the size of the result, over the link that the edge exists to relieve.

#pragma once

#include "server/native/record_cache.h"
#include "server/peer/peer_client.h"
#include "server/repository/repository.h"

namespace weir::server {

// Thread-safe. The arguments must outlive it.
class RecordFiller {
 public:
  RecordFiller(PeerClient& peers, RecordCache& records, Metrics& metrics);

  // Caches the records of those of `blobs` that have a base. They come from the edge to which
  // clients send `affinity`, or from a voter if that is this edge. It does nothing on a voter, and
  // a failure only leaves the records to be computed here.
  void fill_records(const Repository& repository, std::span<const ChangedBlob> blobs,
                    std::optional<uint64_t> affinity);

 private:
  // Returns the records of a non-empty prefix of `blobs`.
  std::vector<Bytes> fetch_records(const Repository& repository, std::span<const ChangedBlob> blobs,
                                   std::optional<uint64_t> affinity);

  PeerClient& peers_;
  RecordCache& records_;
  prometheus::Counter& bytes_from_edges_;
  prometheus::Counter& bytes_from_voters_;
};

}  // namespace weir::server
