#include "server/bundles/piece_supplier.h"

#include <spdlog/spdlog.h>

#include "server/bundles/shared_work.h"
#include "server/native/request_objects.h"
#include "server/peer/segment_protocol.h"
#include "util/text.h"
#include "wire/protocol.h"

namespace weir::server {
namespace {

// A peer that is alive may first build the piece, behind others.
constexpr PeerTimeouts kCopyTimeouts{.silent = Milliseconds(500), .busy = std::chrono::seconds(4)};
// Above the largest piece, which has only rewritten files.
constexpr uint64_t kMaxCopiedBytes = 16 * kMebibyte;

prometheus::Counter& add_source_counter(Metrics& metrics, const std::string& source) {
  return metrics.add_counter("weir_bundle_loaded_bytes_total",
                             "Bytes of bundles that this node built or copied",
                             {{"source", source}});
}

}  // namespace

ServablePiece ServablePiece::open(Repository& repository, Bytes key) {
  PieceKey parsed_key = PieceKey::decode(repository.get_algorithm(), key);
  storage::ObjectReader reader =
      open_reader_with_objects(repository, parsed_key.list_required_objects());
  return {repository, std::move(key), std::move(parsed_key), std::move(reader)};
}

PieceSupplier::PieceSupplier(PieceStore& store, SliceCaches& caches, PeerClient& peers,
                             Metrics& metrics)
    : store_(store),
      caches_(caches),
      peers_(peers),
      builder_(caches, metrics),
      built_bytes_(add_source_counter(metrics, "build")),
      bytes_from_voters_(add_source_counter(metrics, "voter")),
      bytes_from_edges_(add_source_counter(metrics, "edge")) {}

PieceContent PieceSupplier::get_piece(const ServablePiece& request) {
  const replication::RepositoryId repository = request.repository.get_id();
  if (std::optional<PieceContent> stored = store_.find_piece(repository, request.key)) {
    return std::move(*stored);
  }
  return run_shared(loads_, std::pair(repository, request.key), [&] {
    try {
      return load_piece(request);
    } catch (const Error& error) {
      if (!is_unreadable(error)) {
        throw;
      }
      throw Error(ErrorCode::not_found, "the piece needs an object that is unreadable: {}",
                  error.what());
    }
  });
}

bool PieceSupplier::is_owner(ByteView key) const {
  const std::vector<Peer> sources = list_sources(wire::compute_piece_affinity(key));
  return sources.empty() || sources.front().role != peers_.get_self().role;
}

PieceContent PieceSupplier::load_piece(const ServablePiece& request) {
  const auto& [repository, key, parsed_key, reader, is_small] = request;
  std::optional<PieceContent> content = store_.find_piece(repository.get_id(), key);
  if (content) {
    return std::move(*content);
  }
  const auto list_blobs = [&] {
    TreeDiffer differ(request.repository.get_id(), request.reader, caches_.diffs);
    return std::holds_alternative<TreePieceKey>(request.parsed_key.source)
               ? std::vector<ChangedBlob>()
               : request.parsed_key.list_blobs(request.reader, differ);
  };
  if ((!is_small || peers_.is_edge()) &&
      !caches_.filler.prefers_stored_entries(repository, reader, list_blobs)) {
    content = try_copy_piece(repository, key);
  }
  if (!content) {
    content.emplace(builder_.build_piece(repository, reader, parsed_key));
    built_bytes_.Increment(static_cast<double>(content->get_size()));
  }
  store_.add_piece(repository.get_id(), key, *content);
  // The removal of expired pieces may have run since `reader` was opened.
  if (!parsed_key.has_required_objects(repository.get_objects().open_reader())) {
    store_.remove_piece(repository.get_id(), key);
  }
  return std::move(*content);
}

std::vector<Peer> PieceSupplier::list_sources(uint64_t affinity) const {
  const uint64_t own_rank = wire::compute_affinity_score(peers_.get_self().url, affinity);
  std::vector<Peer> sources = peers_.list_sources(affinity);
  std::erase_if(sources, [&](const Peer& peer) {
    return peers_.is_suspected(peer) ||
           (!peers_.is_edge() &&
            (peers_.is_slow(peer) || wire::compute_affinity_score(peer.url, affinity) <= own_rank));
  });
  return sources;
}

std::optional<PieceContent> PieceSupplier::try_copy_piece(const Repository& repository,
                                                          ByteView key) {
  const std::string target = fmt::format("{}{}/{}/{}", kPeerRepositoriesPath, repository.get_id(),
                                         kPeerPieceEndpoint, encode_hex(key));
  for (const Peer& peer : list_sources(wire::compute_piece_affinity(key))) {
    try {
      net::ClientRequest request = peers_.make_request(peer, "GET", target, kCopyTimeouts);
      request.max_response_bytes = kMaxCopiedBytes;
      net::ClientResponse response = peers_.send(peer, request);
      PieceContent content(std::move(response.body));
      if (response.headers.find(kPieceChecksumHeader) != std::to_string(content.get_checksum())) {
        throw Error(ErrorCode::corruption, "the piece does not match its checksum");
      }
      (peer.role == replication::Role::edge ? bytes_from_edges_ : bytes_from_voters_)
          .Increment(static_cast<double>(content.get_size()));
      return content;
    } catch (const Error& error) {
      spdlog::debug("cannot copy a piece of a bundle from {}: {}", peer.name, error.what());
    }
  }
  return std::nullopt;
}

}  // namespace weir::server
