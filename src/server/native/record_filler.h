// On an edge, gets what a response of records needs in a few round trips.
//
// Delta records come from other nodes. To compute one an edge would have to fetch both blobs: for
// edited text that is many times the size of the result, over its slow link to the voters.

#pragma once

#include "server/edge/edge_cache.h"
#include "server/native/record_cache.h"
#include "server/peer/peer_client.h"
#include "server/repository/repository.h"
#include "storage/pack/pack_assembler.h"

namespace weir::server {

// Thread-safe. The arguments must outlive it.
class RecordFiller {
 public:
  // `edge_cache` is null on a voter.
  RecordFiller(PeerClient& peers, EdgeCache* edge_cache, RecordCache& records, Metrics& metrics);

  // Caches the records of those of `blobs` that have a base. They come from the edge to which
  // clients send `affinity`, or from a voter if that is this edge. It does nothing on a voter, and
  // a failure only leaves the records to be computed here. Then it prefetches the stored
  // entries of the remaining ones.
  void fill_records(const Repository& repository, const storage::ObjectReader& reader,
                    std::span<const ChangedBlob> blobs, std::optional<uint64_t> affinity);

  // Prefetches the blobs of a history slice, which has some under a filter such as blob:limit. It
  // does nothing on a voter.
  void fill_selections(const Repository& repository,
                       std::span<const storage::EntrySelection> selections);

  // Whether this edge computes the records of `blobs` from their stored entries, and takes none
  // from a voter. A remote edge does if it has those entries, and always in a site with offline
  // reads, since only stored entries can answer every later request.
  bool prefers_stored_entries(const Repository& repository, const storage::ObjectReader& reader,
                              absl::FunctionRef<std::vector<ChangedBlob>()> list_blobs) const;

 private:
  // Returns the records of a non-empty prefix of `blobs`.
  std::vector<Bytes> fetch_records(const Repository& repository, std::span<const ChangedBlob> blobs,
                                   std::optional<uint64_t> affinity);

  PeerClient& peers_;
  EdgeCache* const edge_cache_;
  RecordCache& records_;
  prometheus::Counter& bytes_from_edges_;
  prometheus::Counter& bytes_from_voters_;
};

}  // namespace weir::server
