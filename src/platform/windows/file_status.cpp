#include "platform/file_status.h"

#include "platform/permissions.h"
#include "platform/windows/entry.h"

namespace weir {
namespace {

constexpr int64_t kNanosecondsPerTick = 100;
constexpr int64_t kTicksPerSecond = 10'000'000;
constexpr int64_t kSecondsFrom1601To1970 = 11'644'473'600;

uint64_t join_halves(DWORD high, DWORD low) {
  return uint64_t{high} << 32 | low;
}

std::optional<FileStatus> try_get_status(const FileDescriptor& entry) {
  return entry.is_open() ? try_get_handle_status(to_handle(entry.get())) : std::nullopt;
}

}  // namespace

FileTime to_file_time(int64_t ticks) {
  return {.seconds = ticks / kTicksPerSecond - kSecondsFrom1601To1970,
          .nanoseconds = ticks % kTicksPerSecond * kNanosecondsPerTick};
}

int64_t to_ticks(FileTime time) {
  return (time.seconds + kSecondsFrom1601To1970) * kTicksPerSecond +
         time.nanoseconds / kNanosecondsPerTick;
}

// As mingw_lstat() of Git for Windows, it takes the creation time for the ctime, and the length of
// the target for the size of a link.
std::optional<FileStatus> try_get_handle_status(HANDLE handle) {
  BY_HANDLE_FILE_INFORMATION entry{};
  FILE_BASIC_INFO times{};
  if (!::GetFileInformationByHandle(handle, &entry) ||
      !::GetFileInformationByHandleEx(handle, FileBasicInfo, &times, sizeof(times))) {
    return std::nullopt;
  }
  const auto has_attribute = [&](DWORD bit) { return (entry.dwFileAttributes & bit) != 0; };
  FileStatus status{
      .type = has_attribute(FILE_ATTRIBUTE_DIRECTORY) ? FileType::directory : FileType::regular,
      .permissions = apply_umask(has_attribute(FILE_ATTRIBUTE_READONLY) ? 0 : kDefaultPermissions),
      .id = {.device = entry.dwVolumeSerialNumber,
             .inode = join_halves(entry.nFileIndexHigh, entry.nFileIndexLow)},
      .link_count = entry.nNumberOfLinks,
      .size = join_halves(entry.nFileSizeHigh, entry.nFileSizeLow),
      .modification_time = to_file_time(times.LastWriteTime.QuadPart),
      .change_time = to_file_time(times.ChangeTime.QuadPart),
      .git_ctime = to_file_time(times.CreationTime.QuadPart)};
  if (has_attribute(FILE_ATTRIBUTE_REPARSE_POINT) && read_entry_type(handle) == FileType::link) {
    status.type = FileType::link;
    status.size = try_read_link_target(handle).value_or("").size();
  } else if (status.is_directory()) {
    status.permissions = kExecutablePermissions;
  }
  status.allocated_bytes = status.size;
  return status;
}

FileStatus get_file_status(const File& file) {
  if (::GetFileType(get_handle(file)) != FILE_TYPE_DISK) {
    return {.type = FileType::other};
  }
  const std::optional<FileStatus> status = try_get_handle_status(get_handle(file));
  check_call(status.has_value(), "stat", file.get_path());
  return *status;
}

std::optional<FileStatus> try_get_file_status(const Path& path) {
  return try_get_status(try_open_target(path, 0));
}

std::optional<FileStatus> try_get_entry_status(const Path& path) {
  return try_get_status(try_open_entry(path, 0));
}

FileType get_entry_type(const Path& path) {
  FileType type = FileType::absent;
  const auto try_read_type = [&] {
    type = try_get_entry_type(path);
    return type != FileType::absent || is_last_error_absence();
  };
  check_call(retry_while_in_use(try_read_type), "stat", path);
  return type;
}

std::optional<FileTime> try_get_creation_time(const Path& path) {
  const std::optional<FileStatus> status = try_get_file_status(path);
  return status ? std::optional(status->git_ctime) : std::nullopt;
}

FileTime get_current_file_time() {
  FILETIME time{};
  ::GetSystemTimeAsFileTime(&time);
  return to_file_time(static_cast<int64_t>(join_halves(time.dwHighDateTime, time.dwLowDateTime)));
}

bool is_file_at(const File& file, const Path& path) {
  const std::optional<FileStatus> opened = try_get_handle_status(get_handle(file));
  const std::optional<FileStatus> named = try_get_file_status(path);
  return opened && named && opened->id == named->id;
}

FileId get_git_file_id(const FileStatus& /*status*/) {
  return {};
}

bool is_owned_by_user(const FileStatus& /*status*/) {
  return true;
}

}  // namespace weir
