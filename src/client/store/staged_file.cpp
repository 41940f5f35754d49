#include "client/store/staged_file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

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

bool try_lock_directory(const File& directory, int operation) {
  if (::flock(directory.get_descriptor(), operation | LOCK_NB) == 0) {
    return true;
  }
  if (errno != EWOULDBLOCK && errno != EINTR) {
    throw_system_error("lock", quote_text(directory.get_path().native()));
  }
  return false;
}

File create_locked_file(const Path& directory, mode_t mode) {
  create_directories_durably(directory);
  // Excludes the check for staleness while the new file is not locked yet. The process of that
  // check may be paused, so without the directory's lock the file gets kPrefix only after its own.
  const File directory_lock = File::open(directory, O_RDONLY | O_DIRECTORY);
  const bool is_directory_locked = try_lock_directory(directory_lock, LOCK_SH);
  File file = File::create_unique(directory, is_directory_locked ? kPrefix : kUnlockedPrefix, mode);
  if (!file.try_lock()) {
    throw Error(ErrorCode::io_failure, "another process locked the new file {}",
                quote_text(file.get_path().native()));
  }
  if (is_directory_locked) {
    return file;
  }
  FileDescriptor descriptor(::fcntl(file.get_descriptor(), F_DUPFD_CLOEXEC, 0));
  if (!descriptor.is_open()) {
    throw_system_error("duplicate the descriptor of", quote_text(file.get_path().native()));
  }
  const Path path =
      directory / file.get_path().filename().string().replace(0, kUnlockedPrefix.size(), kPrefix);
  rename_file(file.get_path(), path);
  return {std::move(descriptor), path};
}

}  // namespace

File lock_directory(const Path& directory, int operation) {
  File file = File::open(directory, O_RDONLY | O_DIRECTORY);
  while (::flock(file.get_descriptor(), operation) != 0) {
    if (errno != EINTR) {
      throw_system_error("lock", quote_text(directory.native()));
    }
  }
  return file;
}

StagedFile::StagedFile(const Path& directory, mode_t mode)
    : file_(create_locked_file(directory, mode)) {}

StagedFile::~StagedFile() {
  if (!is_renamed_) {
    ::unlink(get_path().c_str());
  }
}

void StagedFile::rename_to(const Path& destination) {
  rename_file(get_path(), destination);
  is_renamed_ = true;
}

bool is_staged_file_live(const Path& path) {
  const std::optional<File> file = File::open_if_exists(path, O_RDONLY);
  // A shared lock, so that two processes that ask do not take each other for the owner.
  return file && ::flock(file->get_descriptor(), LOCK_SH | LOCK_NB) != 0;
}

std::vector<Path> list_stale_staged_files(const Path& directory) {
  std::vector<Path> paths = list_directory(directory);
  std::erase_if(paths,
                [](const Path& path) { return !path.filename().native().starts_with(kPrefix); });
  if (paths.empty()) {
    return {};
  }
  const File directory_lock = File::open(directory, O_RDONLY | O_DIRECTORY);
  if (!poll_until([&] { return try_lock_directory(directory_lock, LOCK_EX); },
                  kStaleCheckLockTimeout, Milliseconds(1))) {
    return {};
  }
  std::erase_if(paths, is_staged_file_live);
  return paths;
}

std::vector<Path> list_directory(const Path& directory) {
  std::vector<Path> paths;
  std::error_code error;
  std::filesystem::directory_iterator entry(directory, error);
  for (; !error && entry != end(entry); entry.increment(error)) {
    paths.push_back(entry->path());
  }
  if (error && error != std::errc::no_such_file_or_directory &&
      error != std::errc::not_a_directory) {
    throw Error(ErrorCode::io_failure, "cannot list {}: {}", quote_text(directory.native()),
                error.message());
  }
  return paths;
}

void remove_file(const Path& path) {
  if (::unlink(path.c_str()) != 0 && errno != ENOENT && errno != ENOTDIR) {
    throw_system_error("remove", quote_text(path.native()));
  }
}

}  // namespace weir::client
