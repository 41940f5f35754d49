#pragma once

#include "platform/file.h"

namespace weir::client {

// A daemon's TLS key, and its pieces, which are in the host store and count towards its bound. Both
// directories start empty, and the destructor removes them. Nothing in them is synced.
class PieceDirectory {
 public:
  PieceDirectory(const Path& daemon_directory, const Path& host_store_directory);
  PieceDirectory(PieceDirectory&&) = delete;
  ~PieceDirectory();

  const Path& get_key_path() const { return key_path_; }
  const Path& get_piece_path() const { return piece_path_; }

  // The host store may have been deleted.
  void create_piece_directory() const;
  // Removes the pieces that no tracker names any more.
  void remove_expired_pieces() const;

  // A process has a marker open while it downloads pieces into `piece_path`. It is a read lock on
  // that directory, so the kernel removes it when the process dies.
  static File open_download_marker(const Path& piece_path);
  static bool has_download_marker(const Path& piece_path);

 private:
  const Path key_path_;
  const Path piece_path_;
};

}  // namespace weir::client
