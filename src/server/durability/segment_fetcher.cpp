#include "server/durability/segment_fetcher.h"

#include "server/durability/history_index_copy.h"
#include "server/edge/cached_range_reader.h"
#include "server/peer/chunk_query.pb.h"
#include "server/peer/segment_protocol.h"
#include "server/peer/voter_range_reader.h"

namespace weir::server {

storage::SegmentPointer SegmentFetcher::fetch_segment(replication::RepositoryId repository_id,
                                                      storage::SegmentStore& store,
                                                      const storage::SegmentId& id,
                                                      storage::SegmentPart part) {
  const std::string target = make_segment_target(repository_id, id, part);
  return downloads_.run(target, [&] {
    storage::SegmentPointer segment;
    const auto download = [&](const Peer& peer, const PeerTimeouts& timeouts) {
      const net::ClientRequest request = peers_.make_request(peer, "GET", target, timeouts);
      // A peer sends zeros only for an entry that it cannot get from any other source either.
      segment = store.install(id, part, *peers_.open(peer, request),
                              /*allows_damaged_entries=*/part == storage::SegmentPart::tail);
    };
    peers_.try_peers(peers_.list_sources(compute_checksum(target)), fmt::format("segment {}", id),
                     download);
    return segment;
  });
}

std::vector<storage::SegmentId> SegmentFetcher::find_chunk_segments(
    replication::RepositoryId repository_id, std::span<const git::ObjectId> chunk_ids) {
  proto::ChunkQuery query;
  for (const git::ObjectId& id : chunk_ids) {
    query.add_chunk_ids(Bytes(id.get_bytes()));
  }
  const Bytes body = query.SerializeAsString();
  std::vector<storage::SegmentId> segment_ids;
  const auto ask = [&](const Peer& voter, const PeerTimeouts& timeouts) {
    net::ClientRequest request =
        peers_.make_request(voter, "POST", make_chunk_segments_target(repository_id), timeouts);
    request.body = body;
    segment_ids = decode_segment_ids(peers_.send(voter, request).body);
  };
  peers_.try_peers(peers_.list_voters(compute_checksum(body)),
                   fmt::format("the segments of {} chunks", chunk_ids.size()), ask);
  return segment_ids;
}

void SegmentFetcher::copy_history_index(replication::RepositoryId repository_id, const Path& path) {
  download_history_index(peers_, repository_id, path);
}

void SegmentFetcher::handle_removed_segments(replication::RepositoryId repository_id,
                                             std::span<const storage::SegmentPointer> segments) {
  if (edge_cache_ != nullptr) {
    edge_cache_->report_removed_segments(repository_id, segments);
  }
}

std::shared_ptr<storage::RemoteRangeReader> SegmentFetcher::make_range_reader(
    replication::RepositoryId repository_id) {
  if (edge_cache_ != nullptr) {
    return std::make_shared<CachedRangeReader>(*edge_cache_, peers_, repository_id);
  }
  return std::make_shared<VoterRangeReader>(peers_, repository_id);
}

}  // namespace weir::server
