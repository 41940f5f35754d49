#pragma once

#include "server/bundles/piece_supplier.h"

namespace weir::server {

// The pieces of single blobs that one request names together. The list itself is never stored.
class JoinedPieces {
 public:
  // Returns nullopt unless `key` is of wire::BundlePieceKind::blob_list. Throws not_found or
  // expired for an absent blob, invalid_input for a malformed key, and limit_exceeded past
  // wire::kMaxBlobListBytes.
  static std::optional<JoinedPieces> try_open(Repository& repository, ByteView key);

  // Gets the pieces in parallel. Throws what PieceSupplier::get_piece() throws.
  void load_pieces(PieceSupplier& supplier);

  // These two describe one message with the records of all loaded pieces.
  uint64_t get_size() const;
  void write_to(Sink& output) const;

 private:
  Bytes header_;
  std::vector<ServablePiece> pieces_;
  std::vector<std::optional<PieceContent>> contents_;
};

}  // namespace weir::server
