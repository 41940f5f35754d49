#include "client/workspace/files/status_index.h"

#include <algorithm>

#include "client/store/lock_file.h"
#include "platform/file_system.h"
#include "platform/links.h"
#include "platform/random.h"

namespace weir::client {

StatusIndex::StatusIndex(const LocalRepository& repository) : repository_(repository) {
  // The index of a mount may be a link to a file that the mount generates.
  if (try_get_entry_type(repository.get_index_path()) != FileType::regular) {
    return;
  }
  try {
    const Path directory = repository.get_directory().git_dir / "weir-status";
    ensure_directory(directory);
    lock_ = File::open(directory, OpenMode::directory_lock);
    if (!lock_->try_lock()) {
      return;
    }
    std::ranges::for_each(list_directory(directory), try_remove_file);
    // The Git of a killed command may still write its own name.
    path_ = directory / generate_unique_name("index-");
    if (try_create_hard_link(repository.get_index_path(), path_)) {
      old_status_ = try_get_entry_status(path_);
    }
  } catch (const std::runtime_error&) {
    old_status_.reset();
  }
}

StatusIndex::~StatusIndex() {
  if (old_status_) {
    try_remove_file(path_);
  }
}

std::string StatusIndex::get_variable() const {
  return old_status_ ? "GIT_INDEX_FILE=" + path_.string() : "GIT_OPTIONAL_LOCKS=0";
}

void StatusIndex::install_result() const {
  const auto has_old_version = [&](const Path& path) {
    const std::optional<FileStatus> status = try_get_entry_status(path);
    return status && is_same_file_version(*status, *old_status_);
  };
  const Path index_path = repository_.get_index_path();
  const Path lock_path = Path(index_path) += ".lock";
  try {
    if (!old_status_ || has_old_version(path_) || get_entry_type(lock_path) != FileType::absent) {
      return;
    }
    LockSet lock(repository_.get_directory());
    lock.acquire(index_path);
    if (has_old_version(index_path)) {
      try_move_entry(path_, index_path);
    }
  } catch (const Error&) {
    return;  // The next status examines the same files again.
  }
}

}  // namespace weir::client
