#include "client/store/staged_file.h"

#include "platform/file_system.h"
#include "util/error.h"
#include "util/retry.h"
#include "util/text.h"

namespace weir::client {
namespace {

// `git gc` also removes old files that start with "tmp_".
constexpr std::string_view kPrefix = "tmp_weir_";

// Of a file that is not locked yet. It is an empty file for `git gc` or eviction, if a crash leaves
// it.
constexpr std::string_view kUnlockedPrefix = "tmp_new_weir_";
// A running process holds the lock of a directory for a few system calls.
constexpr Milliseconds kStaleCheckLockTimeout{500};

File create_locked_file(const Path& directory, Permissions permissions) {
  create_directories_durably(directory);
  // Excludes the check for staleness while the new file is not locked yet. The process of that
  // check may be paused, so without the directory's lock the file gets kPrefix only after its own.
  const File directory_lock = File::open(directory, OpenMode::directory_lock);
  const bool is_directory_locked = directory_lock.try_lock(LockMode::shared);
  File file =
      File::create_unique(directory, is_directory_locked ? kPrefix : kUnlockedPrefix, permissions);
  if (!file.try_lock()) {
    throw Error(ErrorCode::io_failure, "another process locked the new file {}",
                quote_text(file.get_path().string()));
  }
  if (is_directory_locked) {
    return file;
  }
  const Path path =
      directory / file.get_path().filename().string().replace(0, kUnlockedPrefix.size(), kPrefix);
  publish_file(file.get_path(), path);
  return file.duplicate(path);
}

}  // namespace

File lock_directory(const Path& directory, LockMode mode) {
  File file = File::open(directory, OpenMode::directory_lock);
  file.lock(mode);
  return file;
}

StagedFile::StagedFile(const Path& directory, Permissions permissions)
    : file_(create_locked_file(directory, permissions)) {}

StagedFile::~StagedFile() {
  if (!is_renamed_) {
    try_remove_file(get_path());
  }
}

void StagedFile::rename_to(const Path& destination) {
  publish_file(get_path(), destination);
  is_renamed_ = true;
}

void StagedFile::publish_immutable(const Path& destination) {
  publish_immutable_file(get_path(), destination);
  is_renamed_ = true;
}

bool is_staged_file_live(const Path& path) {
  const std::optional<File> file = File::open_if_exists(path, OpenMode::read);
  // A shared lock, so that two processes that ask do not take each other for the owner.
  return file && !file->try_lock(LockMode::shared);
}

std::vector<Path> list_stale_staged_files(const Path& directory) {
  std::vector<Path> paths = list_directory(directory);
  std::erase_if(paths,
                [](const Path& path) { return !path.filename().string().starts_with(kPrefix); });
  if (paths.empty()) {
    return {};
  }
  const File directory_lock = File::open(directory, OpenMode::directory_lock);
  if (!poll_until([&] { return directory_lock.try_lock(); }, kStaleCheckLockTimeout,
                  Milliseconds(1))) {
    return {};
  }
  std::erase_if(paths, is_staged_file_live);
  return paths;
}

}  // namespace weir::client
