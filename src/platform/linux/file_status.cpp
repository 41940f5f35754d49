#include "platform/file_status.h"

#include <ctime>

#include "platform/linux/system_call.h"

namespace weir {
namespace {

FileTime to_file_time(const timespec& time) {
  return {.seconds = time.tv_sec, .nanoseconds = time.tv_nsec};
}

FileType to_file_type(mode_t mode) {
  switch (mode & S_IFMT) {
    case S_IFREG:
      return FileType::regular;
    case S_IFDIR:
      return FileType::directory;
    case S_IFLNK:
      return FileType::link;
    default:
      return FileType::other;
  }
}

}  // namespace

FileStatus to_file_status(const struct stat& status) {
  return {.type = to_file_type(status.st_mode),
          .permissions = status.st_mode & ALLPERMS,
          .owner_id = status.st_uid,
          .group_id = status.st_gid,
          .id = {.device = status.st_dev, .inode = status.st_ino},
          .link_count = status.st_nlink,
          .size = static_cast<uint64_t>(status.st_size),
          .allocated_bytes = static_cast<uint64_t>(status.st_blocks) * S_BLKSIZE,
          .modification_time = to_file_time(status.st_mtim),
          .change_time = to_file_time(status.st_ctim),
          .git_ctime = to_file_time(status.st_ctim)};
}

FileStatus get_file_status(const File& file) {
  struct stat status{};
  call_checked("stat", file.get_path(), [&] { return ::fstat(file.get_descriptor(), &status); });
  return to_file_status(status);
}

std::optional<FileStatus> try_get_file_status(const Path& path) {
  struct stat status{};
  return ::stat(path.c_str(), &status) == 0 ? std::optional(to_file_status(status)) : std::nullopt;
}

std::optional<FileStatus> try_get_entry_status(const Path& path) {
  struct stat status{};
  return ::lstat(path.c_str(), &status) == 0 ? std::optional(to_file_status(status)) : std::nullopt;
}

FileType get_entry_type(const Path& path) {
  const FileType type = try_get_entry_type(path);
  if (type == FileType::absent && errno != ENOENT && errno != ENOTDIR) {
    throw_system_error("stat", quote_text(path.string()));
  }
  return type;
}

std::optional<FileTime> try_get_creation_time(const Path& path) {
  struct statx status{};
  if (::statx(AT_FDCWD, path.c_str(), 0, STATX_BTIME, &status) != 0 ||
      (status.stx_mask & STATX_BTIME) == 0) {
    return std::nullopt;
  }
  return FileTime{.seconds = status.stx_btime.tv_sec, .nanoseconds = status.stx_btime.tv_nsec};
}

FileTime get_current_file_time() {
  timespec time{};
  ::clock_gettime(CLOCK_REALTIME_COARSE, &time);
  return to_file_time(time);
}

bool is_file_at(const File& file, const Path& path) {
  struct stat opened{};
  struct stat named{};
  return ::fstat(file.get_descriptor(), &opened) == 0 && ::stat(path.c_str(), &named) == 0 &&
         opened.st_dev == named.st_dev && opened.st_ino == named.st_ino;
}

FileId get_git_file_id(const FileStatus& status) {
  return status.id;
}

bool is_owned_by_user(const FileStatus& status) {
  static const uid_t user_id = ::geteuid();
  return status.owner_id == user_id;
}

}  // namespace weir
