#include "server/peer/voter_range_reader.h"

#include "server/peer/segment_protocol.h"

namespace weir::server {

void VoterRangeReader::read_range(const storage::SegmentId& id, uint64_t offset,
                                  MutableByteView buffer, absl::FunctionRef<bool()> is_intact) {
  const auto read_from = [&](const Peer& voter, const PeerTimeouts& timeouts) {
    read_voter_copy(voter, timeouts, id, offset, buffer);
    if (!is_intact()) {
      throw Error(ErrorCode::corruption, "its copy does not match the checksum");
    }
  };
  peers_.try_peers(peers_.list_voters(compute_checksum(id.get_bytes())),
                   fmt::format("{} bytes at offset {} of segment {}", buffer.size(), offset, id),
                   read_from);
}

void VoterRangeReader::read_voter_copy(const Peer& voter, const PeerTimeouts& timeouts,
                                       const storage::SegmentId& id, uint64_t offset,
                                       MutableByteView buffer) {
  for (size_t done = 0; done < buffer.size(); done += kMaxRangeBytes) {
    const size_t length = std::min(buffer.size() - done, kMaxRangeBytes);
    download_range(voter, timeouts, id, offset + done, buffer.subspan(done, length));
  }
}

void VoterRangeReader::download_range(const Peer& voter, const PeerTimeouts& timeouts,
                                      const storage::SegmentId& id, uint64_t offset,
                                      MutableByteView buffer) {
  net::ClientRequest request = peers_.make_request(
      voter, "GET", make_range_target(repository_id_, id, offset, buffer.size()), timeouts);
  const net::ClientResponse response = peers_.send(voter, request);
  if (response.body.size() != buffer.size()) {
    throw Error(ErrorCode::corruption, "it sent {} bytes instead of {}", response.body.size(),
                buffer.size());
  }
  std::ranges::copy(response.body, buffer.begin());
}

}  // namespace weir::server
