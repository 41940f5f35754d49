#pragma once

#include "server/bundles/piece_builder.h"
#include "server/bundles/piece_store.h"

namespace weir::server {

// Below kPeerRepositoriesPath and a repository's id, and followed by '/' and a key in hex.
inline constexpr std::string_view kPeerPieceEndpoint = "bundle-pieces";
// In the response of that endpoint: PieceContent::get_checksum(), in decimal.
inline constexpr std::string_view kPieceChecksumHeader = "Weir-Piece-Checksum";

// A piece whose objects a repository has now, so that it may be served.
struct ServablePiece {
  // Throws not_found or expired for an absent object, and invalid_input for a malformed key.
  static ServablePiece open(Repository& repository, Bytes key);

  Repository& repository;
  Bytes key;
  PieceKey parsed_key;
  storage::ObjectReader reader;
  bool is_small = false;  // If set, a voter builds it, whichever voter owns it.
};

// Gets the pieces of bundles: from this node's store, from the node that builds them, or by
// building them. Thread-safe.
//
// The voter that ranks highest for a piece's affinity builds it. A voter asks only voters that rank
// above it, and an edge only a higher edge or voters, so requests cannot form a cycle. If none of
// them supplies the piece, this node builds it. So does a voter that inlines a small piece.
class PieceSupplier {
 public:
  // The arguments must outlive the supplier.
  PieceSupplier(PieceStore& store, SliceCaches& caches, PeerClient& peers, Metrics& metrics);

  // Concurrent misses share one copy or build. Throws not_found at once if an object of the piece
  // is unreadable: it may be a version that the client does not need, and that asks by id then.
  PieceContent get_piece(const ServablePiece& request);
  bool has_piece(const Repository& repository, ByteView key) const {
    return store_.has_piece(repository.get_id(), key);
  }
  // Whether this node is the first that its clients ask for the piece.
  bool is_owner(ByteView key) const;

 private:
  PieceContent load_piece(const ServablePiece& request);
  std::vector<Peer> list_sources(uint64_t affinity) const;
  std::optional<PieceContent> try_copy_piece(const Repository& repository, ByteView key);

  PieceStore& store_;
  SliceCaches& caches_;
  PeerClient& peers_;
  PieceBuilder builder_;
  SingleFlight<std::pair<replication::RepositoryId, Bytes>, PieceContent> loads_;
  prometheus::Counter& built_bytes_;
  prometheus::Counter& bytes_from_voters_;
  prometheus::Counter& bytes_from_edges_;
};

}  // namespace weir::server
