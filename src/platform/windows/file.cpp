#include "platform/file.h"

#include <absl/cleanup/cleanup.h>

#include "platform/file_system.h"
#include "platform/random.h"
#include "platform/windows/entry.h"
#include "platform/windows/handle_state.h"
#include "platform/windows/sockets.h"

namespace weir {
namespace {

// A network file system fails much larger transfers.
constexpr size_t kMaxTransferBytes = 16 * kMebibyte;

DWORD get_disposition(OpenMode mode) {
  switch (mode) {
    case OpenMode::write_or_create:
    case OpenMode::read_write_or_create:
    case OpenMode::overwrite:  // CREATE_ALWAYS would fail for a hidden file.
    case OpenMode::append:
      return OPEN_ALWAYS;
    case OpenMode::create_new:
      return CREATE_NEW;
    default:
      return OPEN_EXISTING;
  }
}

FileDescriptor try_open_file(const Path& path, OpenMode mode, DWORD flags) {
  const bool is_directory = mode == OpenMode::directory_lock;
  FileDescriptor descriptor;
  retry_while_in_use([&] {
    descriptor = try_open_path(path, get_access(mode), get_disposition(mode),
                               is_directory ? FILE_FLAG_BACKUP_SEMANTICS : flags);
    return descriptor.is_open() || ::GetLastError() == ERROR_ACCESS_DENIED;
  });
  if (descriptor.is_open() && mode == OpenMode::overwrite &&
      ::GetFileType(to_handle(descriptor.get())) == FILE_TYPE_DISK &&
      !::SetEndOfFile(to_handle(descriptor.get()))) {
    return {};
  }
  return descriptor;
}

File open_file(const Path& path, OpenMode mode, DWORD flags) {
  FileDescriptor descriptor = try_open_file(path, mode, flags);
  check_call(descriptor.is_open(), "open", path);
  return {std::move(descriptor), path};
}

OVERLAPPED make_offset(uint64_t offset) {
  OVERLAPPED overlapped{};
  overlapped.Offset = static_cast<DWORD>(offset);
  overlapped.OffsetHigh = static_cast<DWORD>(offset >> 32);
  return overlapped;
}

size_t read_some(const File& file, MutableByteView buffer, OVERLAPPED* offset) {
  DWORD size = 0;
  check_call(
      ::ReadFile(get_handle(file), buffer.data(),
                 static_cast<DWORD>(std::min(buffer.size(), kMaxTransferBytes)), &size, offset) ||
          ::GetLastError() == ERROR_HANDLE_EOF || ::GetLastError() == ERROR_BROKEN_PIPE,
      "read", file.get_path());
  return size;
}

size_t write_some(const File& file, ByteView data, OVERLAPPED* offset) {
  DWORD size = 0;
  check_call(
      ::WriteFile(get_handle(file), data.data(),
                  static_cast<DWORD>(std::min(data.size(), kMaxTransferBytes)), &size, offset),
      "write", file.get_path());
  return size;
}

// I/O at an offset moves the position of a synchronous handle. The kernel serializes all I/O on
// such a handle, so the mutex costs no concurrency.
void run_keeping_position(const File& file, absl::FunctionRef<void()> transfer) {
  const std::scoped_lock lock(get_handle_state(file).mutex);
  LARGE_INTEGER position{};
  ::SetFilePointerEx(get_handle(file), {}, &position, FILE_CURRENT);
  const absl::Cleanup restore_position = [&] {
    ::SetFilePointerEx(get_handle(file), position, nullptr, FILE_BEGIN);
  };
  transfer();
}

// INVALID_HANDLE_VALUE maps zeroed memory.
MutableByteView map_view(HANDLE handle, uint64_t size, bool is_writable, const Path& path) {
  if (size == 0) {
    return {};
  }
  const FileDescriptor section = adopt_handle(
      ::CreateFileMappingW(handle, nullptr, is_writable ? PAGE_READWRITE : PAGE_READONLY,
                           static_cast<DWORD>(size >> 32), static_cast<DWORD>(size), nullptr));
  check_call(section.is_open(), "map", path);
  void* address = ::MapViewOfFile(to_handle(section.get()),
                                  is_writable ? FILE_MAP_WRITE : FILE_MAP_READ, 0, 0, size);
  check_call(address != nullptr, "map", path);
  return {static_cast<char*>(address), size};
}

bool try_publish(const Path& source, const Path& destination, bool replaces) {
  return retry_while_in_use([&] {
    const FileDescriptor entry = try_open_entry(source, DELETE);
    return entry.is_open() && try_rename_entry(to_handle(entry.get()), nullptr,
                                               to_extended_path(destination), replaces);
  });
}

}  // namespace

// It keeps the last error, which a caller may be about to report.
FileDescriptor::~FileDescriptor() {
  if (is_open()) {
    const DWORD code = ::GetLastError();
    if (erase_handle_state(descriptor_)) {
      ::closesocket(to_socket(*this));
    } else {
      ::CloseHandle(to_handle(descriptor_));
    }
    ::SetLastError(code);
  }
}

File File::open(const Path& path, OpenMode mode, Permissions permissions) {
  return open_file(path, mode, get_attributes(permissions));
}

std::optional<File> File::open_if_exists(const Path& path, OpenMode mode) {
  std::optional<File> file = try_open(path, mode);
  check_call(file || is_last_error_absence(), "open", path);
  return file;
}

std::optional<File> File::try_open(const Path& path, OpenMode mode) {
  FileDescriptor descriptor = try_open_file(path, mode, FILE_ATTRIBUTE_NORMAL);
  return descriptor.is_open() ? std::optional(File(std::move(descriptor), path)) : std::nullopt;
}

File File::create_unique(const Path& directory, std::string_view prefix, Permissions permissions) {
  return open(directory / generate_unique_name(prefix), OpenMode::create_new, permissions);
}

// `git gc` removes old files that start with "tmp_", as after a power loss.
File File::create_anonymous(const Path& directory) {
  return open_file(directory / generate_unique_name("tmp_anonymous_"), OpenMode::create_new,
                   FILE_ATTRIBUTE_TEMPORARY | FILE_FLAG_DELETE_ON_CLOSE);
}

File File::create_in_memory(std::string_view description) {
  static const Path directory = std::filesystem::temp_directory_path();
  return {std::move(create_anonymous(directory).descriptor_), description};
}

File File::open_null_device() {
  return open("NUL", OpenMode::read_write);
}

File File::duplicate(Path path) const {
  FileDescriptor descriptor = duplicate_handle(get_handle(*this));
  check_call(descriptor.is_open(), "duplicate the handle of", path_);
  return {std::move(descriptor), std::move(path)};
}

size_t File::read(MutableByteView buffer) {
  const std::scoped_lock lock(get_handle_state(*this).mutex);
  return read_some(*this, buffer, nullptr);
}

void File::write(ByteView data) {
  const std::scoped_lock lock(get_handle_state(*this).mutex);
  while (!data.empty()) {
    data.remove_prefix(write_some(*this, data, nullptr));
  }
}

size_t File::read_available_at(uint64_t offset, MutableByteView buffer) const {
  size_t filled_size = 0;
  run_keeping_position(*this, [&] {
    for (size_t size = 1; size != 0 && filled_size < buffer.size(); filled_size += size) {
      OVERLAPPED position = make_offset(offset + filled_size);
      size = read_some(*this, buffer.subspan(filled_size), &position);
    }
  });
  return filled_size;
}

void File::write_at(uint64_t offset, ByteView data) const {
  run_keeping_position(*this, [&] {
    for (size_t written_size = 0; written_size < data.size();) {
      OVERLAPPED position = make_offset(offset + written_size);
      written_size += write_some(*this, data.substr(written_size), &position);
    }
  });
}

void File::sync() const {
  check_call(try_flush_entry(get_handle(*this)), "sync", path_);
}

void File::truncate(uint64_t size) const {
  FILE_END_OF_FILE_INFO end{.EndOfFile = {.QuadPart = static_cast<int64_t>(size)}};
  const auto try_truncate = [&](HANDLE handle) {
    return ::SetFileInformationByHandle(handle, FileEndOfFileInfo, &end, sizeof(end));
  };
  // A handle for appending lacks the right.
  check_call(try_truncate(get_handle(*this)) ||
                 (::GetLastError() == ERROR_ACCESS_DENIED &&
                  try_truncate(to_handle(try_reopen(get_handle(*this), GENERIC_WRITE).get()))),
             "truncate", path_);
}

void File::start_writeback(uint64_t /*offset*/, uint64_t /*byte_count*/) const {}

void File::drop_cached_pages(uint64_t /*offset*/, uint64_t /*byte_count*/) const {}

uint64_t File::get_size() const {
  LARGE_INTEGER size{};
  check_call(::GetFileSizeEx(get_handle(*this), &size), "stat", path_);
  return size.QuadPart;
}

MappedFile::MappedFile(const File& file) {
  const MutableByteView view = map_view(get_handle(file), file.get_size(), false, file.get_path());
  data_ = {view.data(), view.size()};
}

MappedFile MappedFile::load_replaceable(const File& file) {
  const MutableByteView view =
      map_view(INVALID_HANDLE_VALUE, file.get_size(), true, file.get_path());
  MappedFile copy;
  copy.data_ = {view.data(), view.size()};
  file.read_at(0, view);
  return copy;
}

MappedFile::~MappedFile() {
  if (!data_.empty()) {
    ::UnmapViewOfFile(data_.data());
  }
}

TemporaryDirectory::TemporaryDirectory(const Path& parent)
    : path_(parent / generate_unique_name("weir-")) {
  check_call(::CreateDirectoryW(to_extended_path(path_).c_str(), nullptr), "create", path_);
}

void publish_file(const Path& source, const Path& destination) {
  check_call(try_publish(source, destination, /*replaces=*/true), "rename a file to", destination);
}

// An existing file may be damaged, so it is replaced unless it is in use.
void publish_immutable_file(const Path& source, const Path& destination) {
  if (try_publish(source, destination, /*replaces=*/false)) {
    return;
  }
  check_call(::GetLastError() == ERROR_ALREADY_EXISTS, "rename a file to", destination);
  if (!try_move_entry(source, destination)) {
    // If `source` is mapped, its removal is delayed, and would prevent that of its directory.
    const Path duplicate_path = make_removed_path(destination.parent_path());
    try_remove_file(try_publish(source, duplicate_path, /*replaces=*/false) ? duplicate_path
                                                                            : source);
  }
}

void sync_file(const Path& path) {
  File::open(path, OpenMode::read).sync();
}

void sync_directory(const Path& directory) {
  open_directory_reference(directory).sync();
}

}  // namespace weir
