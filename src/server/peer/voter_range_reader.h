#pragma once

#include "server/peer/peer_client.h"
#include "storage/segment/remote_range_reader.h"

namespace weir::server {

// Reads exact ranges of one repository's segments from the voters, with no cache.
class VoterRangeReader final : public storage::RemoteRangeReader {
 public:
  // `peers` must outlive the reader.
  VoterRangeReader(PeerClient& peers, replication::RepositoryId repository_id)
      : peers_(peers), repository_id_(repository_id) {}

  void read_range(const storage::SegmentId& id, uint64_t offset, MutableByteView buffer,
                  absl::FunctionRef<bool()> is_intact) override;

  // Reads the unchecked copy of one voter.
  void read_voter_copy(const Peer& voter, const PeerTimeouts& timeouts,
                       const storage::SegmentId& id, uint64_t offset, MutableByteView buffer);

 private:
  void download_range(const Peer& voter, const PeerTimeouts& timeouts, const storage::SegmentId& id,
                      uint64_t offset, MutableByteView buffer);

  PeerClient& peers_;
  const replication::RepositoryId repository_id_;
};

}  // namespace weir::server
