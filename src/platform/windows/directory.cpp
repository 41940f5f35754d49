#include "platform/directory.h"

#include <algorithm>

#include "platform/file_names.h"
#include "platform/windows/entry.h"
#include "util/path_text.h"

namespace weir {
namespace {

constexpr DWORD kDirectoryAccess = FILE_TRAVERSE;

void check_name(std::string_view prefix, std::string_view name) {
  if (const std::optional<std::string_view> restriction = find_name_restriction(name)) {
    throw Error(ErrorCode::invalid_input, "cannot create {} on Windows: {}",
                quote_text(std::string(prefix).append(name)), *restriction);
  }
}

// Opens the entry at the relative `path`, through directories only.
FileDescriptor try_open_below(int root, std::string_view path, DWORD access) {
  FileDescriptor parent;
  for (size_t size = 0; (size = path.find('/')) != std::string_view::npos;
       path.remove_prefix(size + 1)) {
    parent = try_open_child(to_handle(parent.is_open() ? parent.get() : root), path.substr(0, size),
                            kDirectoryAccess);
    if (!parent.is_open()) {
      return {};
    }
    if (read_entry_type(to_handle(parent.get())) != FileType::directory) {
      ::SetLastError(ERROR_PATH_NOT_FOUND);
      return {};
    }
  }
  return try_open_child(to_handle(parent.is_open() ? parent.get() : root), path, access);
}

bool try_remove_below(int root, std::string_view path, bool is_directory) {
  const FileDescriptor entry = try_open_below(root, path, DELETE);
  if (!entry.is_open()) {
    return !is_directory && is_last_error_absence();
  }
  if ((read_entry_type(to_handle(entry.get())) == FileType::directory) != is_directory) {
    ::SetLastError(ERROR_DIRECTORY_NOT_SUPPORTED);
    return false;
  }
  return try_delete_entry(to_handle(entry.get()));
}

}  // namespace

Directory Directory::open_root(const Path& path) {
  FileDescriptor descriptor = try_open_target(path, kDirectoryAccess);
  check_call(descriptor.is_open(), "open", path);
  if (read_entry_type(to_handle(descriptor.get())) == FileType::regular) {
    ::SetLastError(ERROR_DIRECTORY);
    throw_last_error("open", path);
  }
  return {std::move(descriptor), ""};
}

std::optional<Directory> Directory::descend(std::string_view prefix, bool creates_missing) const {
  FileDescriptor current = duplicate_handle(to_handle(get_descriptor()));
  for (std::string_view remaining = prefix; !remaining.empty();) {
    const std::string_view name = remaining.substr(0, remaining.find('/'));
    const HANDLE parent = to_handle(current.get());
    FileDescriptor child = try_open_child(parent, name, kDirectoryAccess);
    if (!child.is_open() && is_last_error_absence() && creates_missing) {
      check_name(prefix_ + std::string(prefix.substr(0, prefix.size() - remaining.size())), name);
      child = try_open_child(parent, name, kDirectoryAccess,
                             EntryDisposition::open_or_create_directory);
    }
    if (!child.is_open() && !is_last_error_absence()) {
      fail("open directory", prefix);
    }
    if (!child.is_open() || read_entry_type(to_handle(child.get())) != FileType::directory) {
      return std::nullopt;
    }
    current = std::move(child);
    remaining.remove_prefix(std::min(name.size() + 1, remaining.size()));
  }
  return Directory(std::move(current), std::string(prefix_).append(prefix));
}

std::optional<FileStatus> Directory::get_status(const char* name) const {
  const FileDescriptor entry = try_open_below(get_descriptor(), name, 0);
  const std::optional<FileStatus> status =
      entry.is_open() ? try_get_handle_status(to_handle(entry.get())) : std::nullopt;
  if (!status && !is_last_error_absence()) {
    fail("stat", name);
  }
  return status;
}

std::optional<File> Directory::open_file(const char* name, OpenMode mode) const {
  FileDescriptor entry;
  const auto try_open = [&] {
    entry = try_open_below(get_descriptor(), name, get_access(mode));
    return entry.is_open() || is_last_error_absence();
  };
  if (!retry_while_in_use(try_open)) {
    fail("open", name);
  }
  if (!entry.is_open()) {
    return std::nullopt;
  }
  if (read_entry_type(to_handle(entry.get())) == FileType::link) {
    ::SetLastError(ERROR_CANT_ACCESS_FILE);
    fail("open", name);
  }
  return File(std::move(entry), prefix_ + name);
}

std::optional<File> Directory::try_open_for_reading(const char* path) const {
  FileDescriptor entry = try_open_below(get_descriptor(), path, GENERIC_READ);
  return entry.is_open() && read_entry_type(to_handle(entry.get())) == FileType::regular
             ? std::optional(File(std::move(entry), Path()))
             : std::nullopt;
}

bool Directory::may_have_entry(const char* path) const {
  return try_open_below(get_descriptor(), path, 0).is_open() || !is_last_error_absence();
}

bool Directory::is_readable(const char* name) const {
  return try_open_below(get_descriptor(), name, FILE_READ_DATA).is_open() ||
         ::GetLastError() == ERROR_SHARING_VIOLATION;
}

std::string Directory::read_link(const char* name) const {
  const FileDescriptor entry = try_open_below(get_descriptor(), name, 0);
  const std::optional<std::string> target =
      entry.is_open() ? try_read_link_target(to_handle(entry.get())) : std::nullopt;
  if (!target) {
    fail("read link", name);
  }
  return *target;
}

std::vector<std::string> Directory::list_names() const {
  const FileDescriptor stream = try_reopen(to_handle(get_descriptor()), FILE_LIST_DIRECTORY);
  alignas(FILE_ID_BOTH_DIR_INFO) char buffer[64 * kKibibyte];
  std::vector<std::string> names;
  while (stream.is_open() &&
         ::GetFileInformationByHandleEx(to_handle(stream.get()), FileIdBothDirectoryInfo, buffer,
                                        sizeof(buffer))) {
    for (const char* position = buffer; position != nullptr;) {
      const auto& entry = *reinterpret_cast<const FILE_ID_BOTH_DIR_INFO*>(position);
      std::string name = to_utf8({entry.FileName, entry.FileNameLength / sizeof(wchar_t)});
      if (name != "." && name != "..") {
        names.push_back(std::move(name));
      }
      position = entry.NextEntryOffset == 0 ? nullptr : position + entry.NextEntryOffset;
    }
  }
  if (::GetLastError() != ERROR_NO_MORE_FILES && !is_last_error_absence()) {
    fail("list", ".");
  }
  return names;
}

LeaseSupport Directory::get_lease_support() const {
  return LeaseSupport::partial;
}

std::optional<File> Directory::open_if_unused(const char* /*name*/) const {
  return std::nullopt;
}

std::optional<File> Directory::try_create_file(const char* name, Permissions permissions) const {
  check_name(prefix_, name);
  FileDescriptor entry =
      try_open_child(to_handle(get_descriptor()), name, GENERIC_READ | GENERIC_WRITE | DELETE,
                     EntryDisposition::create_file, get_attributes(permissions));
  if (!entry.is_open()) {
    // A directory of that name gives another code.
    const DWORD code = ::GetLastError();
    if (code == ERROR_ALREADY_EXISTS || get_status(name)) {
      return std::nullopt;
    }
    ::SetLastError(code);
    fail("create", name);
  }
  // Otherwise NTFS may set the time when the handle is closed, after the index has got it.
  try_set_modification_time(to_handle(entry.get()), get_current_file_time());
  return File(std::move(entry), prefix_ + name);
}

bool Directory::try_create_link(const char* name, const std::string& target) const {
  check_name(prefix_, name);
  if (get_status(name)) {
    return false;
  }
  if (!try_create_symbolic_link(target, get_short_path() / name)) {
    fail("create link", name);
  }
  return true;
}

bool Directory::try_link_file(const File& /*file*/, const char* /*name*/) const {
  return false;
}

bool Directory::reset_permissions(const char* name, const FileStatus& status,
                                  Permissions permissions) const {
  if (!status.is_regular_file() || status.permissions == apply_umask(permissions)) {
    return false;
  }
  const FileDescriptor entry = try_open_below(get_descriptor(), name, FILE_WRITE_ATTRIBUTES);
  return entry.is_open() && try_set_read_only(to_handle(entry.get()), !status.is_read_only());
}

RenameResult Directory::rename_entry(const char* source, const char* destination) const {
  FileDescriptor entry;
  if (retry_while_in_use(
          [&] { return (entry = try_open_below(get_descriptor(), source, DELETE)).is_open(); })) {
    return rename_open_file(File(std::move(entry), Path()), source, destination);
  }
  if (!is_last_error_absence()) {
    fail("rename", source);
  }
  return RenameResult::source_missing;
}

RenameResult Directory::rename_open_file(const File& file, const char* /*source*/,
                                         const char* destination) const {
  check_name(prefix_, destination);
  const auto try_rename = [&] {
    return try_rename_entry(get_handle(file), to_handle(get_descriptor()), to_utf16(destination),
                            /*replaces=*/false);
  };
  if (retry_while_in_use(try_rename)) {
    return RenameResult::renamed;
  }
  if (::GetLastError() == ERROR_ALREADY_EXISTS) {
    return RenameResult::destination_exists;
  }
  if (!is_last_error_absence()) {
    fail("rename a file to", destination);
  }
  return RenameResult::source_missing;
}

void Directory::remove_file(const char* name) const {
  if (!retry_while_in_use([&] { return try_remove_below(get_descriptor(), name, false); })) {
    fail("remove", name);
  }
}

void Directory::try_remove_file(const char* name) const {
  try_remove_below(get_descriptor(), name, /*is_directory=*/false);
}

bool Directory::remove_empty_directory(const char* name) const {
  return try_remove_below(get_descriptor(), name, /*is_directory=*/true);
}

void Directory::remove_recursively(const char* name) const {
  if (const std::optional<Directory> directory = open_below(std::string(name) + '/')) {
    for (const std::string& child : directory->list_names()) {
      directory->remove_recursively(child.c_str());
    }
  } else {
    remove_file(name);
    return;
  }
  if (!retry_while_in_use([&] { return remove_empty_directory(name); })) {
    fail("remove", name);
  }
}

void Directory::sync() const {
  if (!try_flush_entry(to_handle(get_descriptor()))) {
    fail("sync", ".");
  }
}

void Directory::sync_file(const char* name) const {
  const FileDescriptor entry = try_open_below(get_descriptor(), name, 0);
  const HANDLE handle = to_handle(entry.get());
  if (entry.is_open() ? read_entry_type(handle) != FileType::link && !try_flush_entry(handle)
                      : !is_last_error_absence()) {
    fail("sync", name);
  }
}

// Only an administrator can flush a volume.
void Directory::sync_file_system() const {
  sync();
}

void Directory::write_back() const {}

uint64_t Directory::get_free_bytes() const {
  ULARGE_INTEGER free_bytes{};
  if (!::GetDiskFreeSpaceExW(to_extended_path(get_short_path() / "").c_str(), &free_bytes, nullptr,
                             nullptr)) {
    fail("get the free space of", ".");
  }
  return free_bytes.QuadPart;
}

bool Directory::is_in_memory() const {
  return false;
}

Path Directory::get_short_path() const {
  Path path = read_final_path(to_handle(get_descriptor()));
  if (path.empty()) {
    fail("get the path of", ".");
  }
  return path;
}

void Directory::fail(std::string_view action, std::string_view name) const {
  throw_last_error(action, std::string(prefix_).append(name));
}

}  // namespace weir
