#include "client/swarm/piece_directory.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "client/host_store/store_directory.h"
#include "client/store/staged_file.h"
#include "platform/file_system.h"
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

File PieceDirectory::open_download_marker(const Path& piece_path) {
  File directory = File::open(piece_path, OpenMode::directory_lock);
  const struct flock lock{.l_type = F_RDLCK};
  if (::fcntl(directory.get_descriptor(), F_OFD_SETLK, &lock) != 0) {
    throw_system_error("lock", piece_path.string());
  }
  return directory;
}

bool PieceDirectory::has_download_marker(const Path& piece_path) {
  const File directory = File::open(piece_path, OpenMode::directory_lock);
  struct flock lock{.l_type = F_WRLCK};
  return ::fcntl(directory.get_descriptor(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

void PieceDirectory::remove_expired_pieces() const {
  const int64_t min_time = get_unix_time() - wire::kCredentialLifetime.count();
  for (const Path& path : list_directory(piece_path_)) {
    if (struct stat status{}; ::stat(path.c_str(), &status) == 0 && status.st_ctime < min_time) {
      remove_file(path);
    }
  }
}

}  // namespace weir::client
