#pragma once

#include "platform/file.h"
#include "util/clock.h"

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

 private:
  const Path key_path_;
  const Path piece_path_;
};

// Shows which pieces the processes of this user are downloading. The kernel releases the locks when
// this object is destroyed, or its process dies. Thread-safe.
class PieceLocks {
 public:
  explicit PieceLocks(const Path& piece_path);

  // Returns false if another object has locked the piece.
  bool try_lock_piece(ByteView store_name, ByteView piece_id) const;
  void unlock_piece(ByteView store_name, ByteView piece_id) const;
  // Whether another object has locked it, and some process has recently recorded a heartbeat. So
  // nobody waits for a paused command.
  bool is_piece_downloading(ByteView store_name, ByteView piece_id) const;

  // A process calls it this often while it downloads into `piece_path`.
  static constexpr Milliseconds kHeartbeatInterval{400};
  static void record_heartbeat(const Path& piece_path);

 private:
  uint64_t compute_key(ByteView store_name, ByteView piece_id) const;

  const Path piece_path_;
  const File file_;
  const uint64_t hash_seed_;  // Several daemons may share a host store.
};

// A repository that is deleted and created again keeps its store name, but gets a new id.
std::string get_piece_file_name(ByteView store_name, uint64_t repository_id, ByteView piece_id);

}  // namespace weir::client
