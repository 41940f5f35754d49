#pragma once

#include "server/edge/edge_cache.h"
#include "server/peer/voter_range_reader.h"

namespace weir::server {

// Reads ranges of one repository's segments on an edge. It rounds them to aligned blocks, so that
// different requests, on every edge, share the entries of the EdgeCache.
class BlockReader final : public storage::RemoteRangeReader {
 public:
  // `cache` and `peers` must outlive the reader.
  BlockReader(EdgeCache& cache, PeerClient& peers, replication::RepositoryId repository_id)
      : cache_(cache), voters_(peers, repository_id), repository_id_(repository_id) {}

  void read_range(const storage::SegmentId& id, uint64_t offset, MutableByteView buffer,
                  absl::FunctionRef<bool()> is_intact) override;

 private:
  // The part of a range that lies in one block.
  struct Piece {
    std::string block_target;
    uint64_t offset_in_block = 0;
    MutableByteView buffer;
  };

  std::vector<Piece> split_range(const storage::SegmentId& id, uint64_t offset,
                                 MutableByteView buffer) const;
  void read_pieces(const std::vector<Piece>& pieces);

  EdgeCache& cache_;
  VoterRangeReader voters_;
  const replication::RepositoryId repository_id_;
};

}  // namespace weir::server
