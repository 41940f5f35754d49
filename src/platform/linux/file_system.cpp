#include "platform/file_system.h"

#include <sys/sysmacros.h>

#include <array>

#include "platform/file_status.h"
#include "platform/linux/system_call.h"
#include "platform/permissions.h"
#include "platform/shared_permissions.h"

namespace weir {

void ensure_directory(const Path& path) {
  if (::mkdir(path.c_str(), ACCESSPERMS) != 0 && errno != EEXIST) {
    throw_system_error("create", quote_text(path.string()));
  }
  apply_shared_permissions(path);
}

void remove_file(const Path& path) {
  if (!try_remove_file(path) && errno != ENOENT && errno != ENOTDIR) {
    throw_system_error("remove", quote_text(path.string()));
  }
}

bool try_remove_file(const Path& path) {
  return ::unlink(path.c_str()) == 0;
}

bool try_remove_empty_directory(const Path& path) {
  return ::rmdir(path.c_str()) == 0;
}

void remove_tree(const Path& path) {
  std::filesystem::remove_all(path);
}

bool try_remove_tree(const Path& path) {
  std::error_code error;
  std::filesystem::remove_all(path, error);
  return !error;
}

bool try_move_entry(const Path& source, const Path& destination) {
  return ::rename(source.c_str(), destination.c_str()) == 0;
}

void copy_tree(const Path& source, const Path& destination) {
  const FileType type = get_entry_type(source);
  if (type == FileType::directory) {
    grant_owner_access(source);
    create_directory(destination, source);
    for (const Path& path : list_directory(source)) {
      copy_tree(path, destination / path.filename());
    }
  } else if (type == FileType::link) {
    std::filesystem::copy_symlink(source, destination);
  } else if (type == FileType::regular) {
    std::filesystem::copy_file(source, destination);
  }
}

void exchange_entries(const Path& left, const Path& right) {
  call_checked("exchange a file with", right, [&] {
    return ::renameat2(AT_FDCWD, left.c_str(), AT_FDCWD, right.c_str(), RENAME_EXCHANGE);
  });
}

void sync_entry_if_exists(const Path& path) {
  if (const std::optional<File> file = File::open_if_exists(path, OpenMode::read)) {
    file->sync();
  }
}

bool try_touch_file(const File& file, std::optional<FileTime> time) {
  const timespec value = time ? timespec{.tv_sec = time->seconds, .tv_nsec = time->nanoseconds}
                              : timespec{.tv_nsec = UTIME_NOW};
  return ::futimens(file.get_descriptor(), std::array{value, value}.data()) == 0;
}

bool try_touch_entry(const Path& path) {
  return ::utimensat(AT_FDCWD, path.c_str(), nullptr, AT_SYMLINK_NOFOLLOW) == 0;
}

std::optional<LastingFileId> try_get_cached_file_id(const Path& path) {
  struct statx status{};
  if (::statx(AT_FDCWD, path.c_str(), AT_NO_AUTOMOUNT | AT_STATX_DONT_SYNC, STATX_INO | STATX_BTIME,
              &status) != 0) {
    return std::nullopt;
  }
  return LastingFileId{.id = {.device = makedev(status.stx_dev_major, status.stx_dev_minor),
                              .inode = status.stx_ino},
                       .creation_time = {.seconds = status.stx_btime.tv_sec,
                                         .nanoseconds = status.stx_btime.tv_nsec}};
}

File open_directory_reference(const Path& path) {
  return open_with_flags(path, O_PATH | O_DIRECTORY);
}

std::error_code change_directory(const Path& path) {
  std::error_code error;
  std::filesystem::current_path(path, error);
  return error;
}

bool try_wake_pipe_readers(const Path& path) {
  std::error_code error;
  return std::filesystem::is_fifo(path, error) &&
         FileDescriptor(::open(path.c_str(), O_WRONLY | O_NONBLOCK | O_NOFOLLOW | O_CLOEXEC))
             .is_open();
}

void check_workspace_location(const Path& /*path*/) {}

uint64_t read_dirty_bytes() {
  constexpr int kDecimalBase = 10;
  const Bytes text = read_file_if_exists("/proc/meminfo").value_or("");
  uint64_t kibibytes = 0;
  for (const std::string_view label : {"\nDirty:", "\nWriteback:"}) {
    if (const size_t position = text.find(label); position != Bytes::npos) {
      kibibytes += std::strtoull(text.c_str() + position + label.size(), nullptr, kDecimalBase);
    }
  }
  return kibibytes * kKibibyte;
}

}  // namespace weir
