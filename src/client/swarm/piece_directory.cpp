#include "client/swarm/piece_directory.h"

#include "client/host_store/store_directory.h"
#include "client/store/staged_file.h"
#include "platform/file_status.h"
#include "platform/file_system.h"
#include "platform/key_locks.h"
#include "util/error.h"
#include "util/text.h"
#include "wire/swarm.h"

namespace weir::client {

PieceDirectory::PieceDirectory(const Path& daemon_directory, const Path& host_store_directory)
    : key_path_(daemon_directory / "peer-key"),
      piece_path_(
          host_store_directory /
          ("pieces-" + encode_hex(compute_sha256(daemon_directory.string()).substr(0, 8)))) {
  remove_tree(key_path_);
  remove_tree(piece_path_);
  create_private_directory(key_path_);
}

PieceDirectory::~PieceDirectory() {
  try_remove_tree(key_path_);
  try_remove_tree(piece_path_);
}

void PieceDirectory::create_piece_directory() const {
  create_private_directory(piece_path_.parent_path());
  create_directory(piece_path_);
}

void PieceDirectory::remove_expired_pieces() const {
  const int64_t min_time = get_unix_time() - wire::kCredentialLifetime.count();
  for (const Path& path : list_directory(piece_path_)) {
    const std::optional<FileStatus> status = try_get_entry_status(path);
    if (status && status->change_time.seconds < min_time) {
      try_remove_file(path);
    }
  }
}

PieceLocks::PieceLocks(const Path& piece_path)
    : piece_path_(piece_path),
      file_(File::open(piece_path.parent_path() / "locks", OpenMode::read_write_or_create)),
      hash_seed_(compute_checksum(piece_path.filename().string())) {}

bool PieceLocks::try_lock_piece(ByteView store_name, ByteView piece_id) const {
  return try_lock_key(file_, compute_key(store_name, piece_id));
}

void PieceLocks::unlock_piece(ByteView store_name, ByteView piece_id) const {
  unlock_key(file_, compute_key(store_name, piece_id));
}

bool PieceLocks::is_piece_downloading(ByteView store_name, ByteView piece_id) const {
  constexpr int64_t kMaxHeartbeatAgeSeconds = 2;
  const std::optional<FileStatus> status = is_key_locked(file_, compute_key(store_name, piece_id))
                                               ? try_get_entry_status(piece_path_)
                                               : std::nullopt;
  return status && get_current_file_time().seconds - status->modification_time.seconds <=
                       kMaxHeartbeatAgeSeconds;
}

void PieceLocks::record_heartbeat(const Path& piece_path) {
  try_touch_entry(piece_path);
}

uint64_t PieceLocks::compute_key(ByteView store_name, ByteView piece_id) const {
  return compute_checksum(piece_id, compute_checksum(store_name, hash_seed_));
}

std::string get_piece_file_name(ByteView store_name, uint64_t repository_id, ByteView piece_id) {
  return fmt::format("{}-{}-{}", encode_hex(store_name), repository_id, encode_hex(piece_id));
}

}  // namespace weir::client
