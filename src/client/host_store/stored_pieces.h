// Immutable responses: pieces of bundles, history slices, batches of chunks and verified manifests.
// A command reads them where they are, and so do the other workspaces that need them later.

#pragma once

#include <memory>

#include "client/host_store/store_directory.h"

namespace weir::client {

struct PieceView {
  ByteView content;
  // Holds `content`, even once it is evicted. Null if `content` is in a buffer.
  std::shared_ptr<const MappedFile> file;
};

// Thread-safe.
class StoredPieces {
 public:
  // `directory` must outlive this object.
  explicit StoredPieces(StoreDirectory& directory) : directory_(directory) {}

  // Returns nullopt if there is no intact piece for `key`.
  std::optional<PieceView> open_piece(ByteView key) const;
  bool has_piece(ByteView key) const;
  // Returns the stored copy, or nullopt if it cannot be written.
  std::optional<PieceView> add_piece(ByteView key, ByteView content);
  void remove_piece(ByteView key) const;

  // Returns the mark of a running checkout, which the system removes if its process dies.
  // `workspace_name` is a file name that tells the workspaces apart.
  std::optional<File> open_checkout_marker(std::string_view workspace_name) const;
  // Whether more than one workspace has opened a marker in the last days.
  bool has_several_workspaces() const;
  // Removes the pieces that were last used before `unix_time`. Unless a checkout is running, it
  // also removes the oldest of the others, until at most `max_idle_bytes` stay. It ignores
  // failures.
  void remove_unused_pieces(int64_t unix_time, uint64_t max_idle_bytes) const;

 private:
  std::optional<PieceView> map_piece(ByteView key) const;

  StoreDirectory& directory_;
};

}  // namespace weir::client
