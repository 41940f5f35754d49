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
  // The part of a range that lies in one block. `buffer` is empty for a block that is read ahead.
  struct Piece {
    uint64_t block_index = 0;
    uint64_t offset_in_block = 0;
    MutableByteView buffer;
  };

  static std::vector<Piece> split_range(uint64_t offset, MutableByteView buffer);
  std::string make_block_target(const storage::SegmentId& id, uint64_t block_index) const;
  void add_read_ahead(const storage::SegmentId& id, std::vector<Piece>& misses) const;
  void fill_piece(const storage::SegmentId& id, const Piece& piece);

  EdgeCache& cache_;
  VoterRangeReader voters_;
  const replication::RepositoryId repository_id_;
};

}  // namespace weir::server
