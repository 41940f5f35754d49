#include "platform/file_system.h"

#include "platform/directory.h"
#include "platform/windows/entry.h"

namespace weir {
namespace {

bool try_remove_entry(const Path& path, bool is_directory) {
  const FileDescriptor entry = try_open_entry(path, DELETE);
  if (!entry.is_open()) {
    return false;
  }
  if ((read_entry_type(to_handle(entry.get())) == FileType::directory) != is_directory) {
    ::SetLastError(ERROR_DIRECTORY_NOT_SUPPORTED);
    return false;
  }
  return try_delete_entry(to_handle(entry.get()));
}

// A mapped file refuses a removal, but it can be renamed, and opened for a removal at the end of
// its use.
bool try_remove_mapped_file(const Path& path) {
  const FileDescriptor entry = try_open_entry(path, DELETE | FILE_WRITE_ATTRIBUTES);
  const HANDLE handle = to_handle(entry.get());
  const Path new_path = make_removed_path(path.parent_path());
  if (!entry.is_open() || !try_set_read_only(handle, false) ||
      !try_rename_entry(handle, nullptr, to_extended_path(new_path), /*replaces=*/false)) {
    return false;
  }
  try_open_path(new_path, DELETE, OPEN_EXISTING, FILE_FLAG_DELETE_ON_CLOSE);
  return true;
}

bool is_network_path(const Path& path) {
  const std::wstring text = to_extended_path(path);
  constexpr std::wstring_view kPrefix = LR"(\\?\)";
  const std::wstring drive = text.substr(std::min(kPrefix.size(), text.size()), 2) + L'\\';
  return text.starts_with(LR"(\\?\UNC\)") || ::GetDriveTypeW(drive.c_str()) == DRIVE_REMOTE;
}

}  // namespace

void ensure_directory(const Path& path) {
  check_call(::CreateDirectoryW(to_extended_path(path).c_str(), nullptr) ||
                 ::GetLastError() == ERROR_ALREADY_EXISTS,
             "create", path);
}

void remove_file(const Path& path) {
  check_call(retry_while_in_use([&] { return try_remove_file(path) || is_last_error_absence(); }),
             "remove", path);
}

bool try_remove_file(const Path& path) {
  return try_remove_entry(path, /*is_directory=*/false) ||
         (::GetLastError() == ERROR_ACCESS_DENIED && try_remove_mapped_file(path));
}

bool try_remove_empty_directory(const Path& path) {
  return try_remove_entry(path, /*is_directory=*/true);
}

void remove_tree(const Path& path) {
  try {
    if (get_entry_type(path) != FileType::absent) {
      const Path normal_path = (absolute(path) / "").lexically_normal().parent_path();
      Directory::open_root(normal_path.parent_path())
          .remove_recursively(normal_path.filename().c_str());
    }
  } catch (const Error& error) {
    throw std::filesystem::filesystem_error(error.what(), path,
                                            std::make_error_code(std::errc::io_error));
  }
}

bool try_remove_tree(const Path& path) {
  try {
    remove_tree(path);
    return true;
  } catch (const std::filesystem::filesystem_error&) {
    return false;
  }
}

bool try_move_entry(const Path& source, const Path& destination) {
  const FileDescriptor entry = try_open_entry(source, DELETE);
  return entry.is_open() && try_rename_entry(to_handle(entry.get()), nullptr,
                                             to_extended_path(destination), /*replaces=*/true);
}

void copy_tree(const Path& source, const Path& destination) {
  if (get_entry_type(source) == FileType::directory) {
    ensure_directory(destination);
    for (const Path& path : list_directory(source)) {
      copy_tree(path, destination / path.filename());
    }
  } else if (!::CopyFileExW(to_extended_path(source).c_str(), to_extended_path(destination).c_str(),
                            nullptr, nullptr, nullptr,
                            COPY_FILE_FAIL_IF_EXISTS | COPY_FILE_COPY_SYMLINK)) {
    const std::error_code error(static_cast<int>(::GetLastError()), std::system_category());
    throw std::filesystem::filesystem_error("cannot copy", source, destination, error);
  }
}

void exchange_entries(const Path& /*left*/, const Path& right) {
  ::SetLastError(ERROR_NOT_SUPPORTED);
  throw_last_error("exchange a file with", right);
}

void sync_entry_if_exists(const Path& path) {
  const FileDescriptor entry = try_open_target(path, 0);
  check_call(entry.is_open() ? try_flush_entry(to_handle(entry.get())) : is_last_error_absence(),
             "sync", path);
}

bool try_touch_file(const File& file, std::optional<FileTime> time) {
  return try_set_modification_time(get_handle(file), time.value_or(get_current_file_time()));
}

bool try_touch_entry(const Path& path) {
  const FileDescriptor entry = try_open_entry(path, FILE_WRITE_ATTRIBUTES);
  return entry.is_open() &&
         try_set_modification_time(to_handle(entry.get()), get_current_file_time());
}

// An id of NTFS includes the number of times that its record has been reused, so it needs no
// creation time, which programs can set.
std::optional<LastingFileId> try_get_cached_file_id(const Path& path) {
  const std::optional<FileStatus> status = try_get_file_status(path);
  return status ? std::optional(LastingFileId{.id = status->id}) : std::nullopt;
}

File open_directory_reference(const Path& path) {
  return File::open(path, OpenMode::directory_lock);
}

std::error_code change_directory(const Path& path) {
  std::error_code error;
  std::filesystem::current_path(path, error);
  return error;
}

void check_workspace_location(const Path& path) {
  // A link or a substituted drive may lead there.
  if (is_network_path(path) || is_network_path(weakly_canonical(path))) {
    throw Error(ErrorCode::invalid_input,
                "{} is on a network share, and workspaces there are not available on Windows; use "
                "a local drive",
                quote_text(path.string()));
  }
}

bool try_wake_pipe_readers(const Path& /*path*/) {
  return false;
}

uint64_t read_dirty_bytes() {
  return 0;
}

}  // namespace weir
