#include "platform/windows/entry.h"

#include <winioctl.h>
#include <winternl.h>

#include <vector>

#include "platform/file_names.h"
#include "platform/permissions.h"
#include "platform/random.h"

namespace weir {
namespace {

// From ntifs.h of the Windows Driver Kit.
constexpr int kRenameInformation = 10;
constexpr int kDispositionInformationEx = 64;
constexpr int kRenameInformationEx = 65;
constexpr ULONG kPosixDeleteFlags = 0x01 | 0x02 | 0x10;   // Delete; POSIX; even if read-only.
constexpr ULONG kPosixReplaceFlags = 0x01 | 0x02 | 0x40;  // Replace; POSIX; even if read-only.

struct RenameInformation {
  ULONG flags;  // The older class has a BOOLEAN here, which allows a replacement.
  HANDLE parent;
  ULONG name_bytes;
  wchar_t name[1];
};

struct ReparseHeader {
  ULONG tag;
  USHORT data_bytes;
  USHORT reserved;
  USHORT substitute_name_offset;
  USHORT substitute_name_bytes;
  USHORT print_name_offset;
  USHORT print_name_bytes;
};

bool check_status(NTSTATUS status) {
  if (!NT_SUCCESS(status)) {
    ::SetLastError(status == kStatusDeletePending ? ERROR_DELETE_PENDING
                                                  : ::RtlNtStatusToDosError(status));
  }
  return NT_SUCCESS(status);
}

bool is_last_error_lack_of_support() {
  const DWORD code = ::GetLastError();
  return code == ERROR_INVALID_PARAMETER || code == ERROR_INVALID_FUNCTION ||
         code == ERROR_NOT_SUPPORTED || code == ERROR_CALL_NOT_IMPLEMENTED;
}

FileDescriptor try_open_relative(HANDLE parent, std::wstring name, DWORD access, DWORD attributes,
                                 DWORD sharing, ULONG disposition, ULONG options) {
  const auto name_bytes = static_cast<USHORT>(name.size() * sizeof(wchar_t));
  UNICODE_STRING counted_name{name_bytes, name_bytes, name.data()};
  OBJECT_ATTRIBUTES object{.Length = sizeof(object),
                           .RootDirectory = parent,
                           .ObjectName = &counted_name,
                           .Attributes = OBJ_CASE_INSENSITIVE};
  HANDLE handle = nullptr;
  IO_STATUS_BLOCK io_status{};
  const NTSTATUS status = ::NtCreateFile(
      &handle, access | FILE_READ_ATTRIBUTES | SYNCHRONIZE, &object, &io_status, nullptr,
      attributes, sharing, disposition, options | FILE_SYNCHRONOUS_IO_NONALERT, nullptr, 0);
  return adopt_handle(check_status(status) ? handle : nullptr);
}

bool try_set_information(HANDLE handle, int type, void* data, size_t size) {
  IO_STATUS_BLOCK io_status{};
  return check_status(::NtSetInformationFile(handle, &io_status, data, static_cast<ULONG>(size),
                                             static_cast<FILE_INFORMATION_CLASS>(type)));
}

bool try_set_basic_information(HANDLE handle, FILE_BASIC_INFO information) {
  const auto try_set = [&](HANDLE writable) {
    return ::SetFileInformationByHandle(writable, FileBasicInfo, &information, sizeof(information));
  };
  if (try_set(handle)) {
    return true;
  }
  const FileDescriptor writable = try_reopen(handle, FILE_WRITE_ATTRIBUTES);
  return writable.is_open() && try_set(to_handle(writable.get()));
}

FILE_ATTRIBUTE_TAG_INFO read_attributes(HANDLE handle) {
  FILE_ATTRIBUTE_TAG_INFO information{.FileAttributes = INVALID_FILE_ATTRIBUTES};
  ::GetFileInformationByHandleEx(handle, FileAttributeTagInfo, &information, sizeof(information));
  return information;
}

bool is_read_only(HANDLE handle) {
  return (read_attributes(handle).FileAttributes & FILE_ATTRIBUTE_READONLY) != 0;
}

// Such as a file of OneDrive or of deduplication, whose content a driver supplies.
bool is_placeholder(HANDLE handle) {
  return (read_attributes(handle).FileAttributes & FILE_ATTRIBUTE_REPARSE_POINT) != 0 &&
         read_entry_type(handle) != FileType::link;
}

bool is_short_name(HANDLE handle, std::string_view name) {
  return name.find('~') != std::string_view::npos &&
         fold_path_case(read_final_path(handle).filename().string()) != fold_path_case(name);
}

}  // namespace

FileDescriptor try_open_child(HANDLE parent, std::string_view name, DWORD access,
                              EntryDisposition disposition, DWORD attributes, DWORD sharing) {
  if (name == ".") {
    return try_reopen(parent, access);
  }
  if (name.empty() || name == ".." || name.size() > MAX_PATH * 4 ||
      name.find_first_of("/\\:") != std::string_view::npos) {
    ::SetLastError(ERROR_INVALID_NAME);
    return {};
  }
  ULONG action = FILE_OPEN;
  ULONG options = FILE_OPEN_REPARSE_POINT;
  if (disposition == EntryDisposition::create_file) {
    action = FILE_CREATE;
    options |= FILE_NON_DIRECTORY_FILE;
  } else if (disposition == EntryDisposition::open_or_create_directory) {
    action = FILE_OPEN_IF;
    options |= FILE_DIRECTORY_FILE;
  }
  FileDescriptor child =
      try_open_relative(parent, to_utf16(name), access, attributes, sharing, action, options);
  if (!child.is_open() || disposition == EntryDisposition::create_file) {
    return child;
  }
  const HANDLE handle = to_handle(child.get());
  if (is_short_name(handle, name)) {
    ::SetLastError(ERROR_INVALID_NAME);
    return {};
  }
  if ((access & GENERIC_READ) != 0 && is_placeholder(handle)) {
    return try_open_relative(handle, L"", access, 0, sharing, FILE_OPEN, 0);
  }
  return child;
}

FileDescriptor try_reopen(HANDLE handle, DWORD access) {
  return try_open_relative(handle, L"", access, 0, kShareAll, FILE_OPEN,
                           read_entry_type(handle) == FileType::link ? FILE_OPEN_REPARSE_POINT : 0);
}

FileType read_entry_type(HANDLE handle) {
  const auto [attributes, tag] = read_attributes(handle);
  if (attributes == INVALID_FILE_ATTRIBUTES) {
    return FileType::absent;
  }
  if ((attributes & FILE_ATTRIBUTE_REPARSE_POINT) != 0 && IsReparseTagNameSurrogate(tag)) {
    return FileType::link;
  }
  return (attributes & FILE_ATTRIBUTE_DIRECTORY) != 0 ? FileType::directory : FileType::regular;
}

std::optional<std::string> try_read_link_target(HANDLE handle) {
  std::vector<char> buffer(MAXIMUM_REPARSE_DATA_BUFFER_SIZE);
  DWORD size = 0;
  if (!::DeviceIoControl(handle, FSCTL_GET_REPARSE_POINT, nullptr, 0, buffer.data(),
                         static_cast<DWORD>(buffer.size()), &size, nullptr)) {
    return std::nullopt;
  }
  const auto& header = *reinterpret_cast<const ReparseHeader*>(buffer.data());
  // A symbolic link has a field of flags before its names.
  const bool is_symbolic = header.tag == IO_REPARSE_TAG_SYMLINK;
  const size_t offset =
      sizeof(header) + (is_symbolic ? sizeof(ULONG) : 0) + header.substitute_name_offset;
  if ((!is_symbolic && header.tag != IO_REPARSE_TAG_MOUNT_POINT) ||
      offset + header.substitute_name_bytes > size) {
    ::SetLastError(ERROR_NOT_A_REPARSE_POINT);
    return std::nullopt;
  }
  std::wstring_view target(reinterpret_cast<const wchar_t*>(buffer.data() + offset),
                           header.substitute_name_bytes / sizeof(wchar_t));
  constexpr std::wstring_view kKernelPrefix = LR"(\??\)";
  target.remove_prefix(target.starts_with(kKernelPrefix) ? kKernelPrefix.size() : 0);
  return normalize_separators(to_utf8(target));
}

// A lock needs the right to read or to write, which a handle for appending otherwise lacks.
DWORD get_access(OpenMode mode) {
  switch (mode) {
    case OpenMode::read:
      return GENERIC_READ;
    case OpenMode::append:
      return GENERIC_READ | FILE_APPEND_DATA;
    case OpenMode::directory_lock:
      return FILE_READ_ATTRIBUTES;
    default:
      return GENERIC_READ | GENERIC_WRITE;
  }
}

DWORD get_attributes(Permissions permissions) {
  return (permissions & kOwnerWritePermission) == 0 ? FILE_ATTRIBUTE_READONLY
                                                    : FILE_ATTRIBUTE_NORMAL;
}

bool try_set_read_only(HANDLE handle, bool is_read_only) {
  constexpr DWORD kKeptAttributes = FILE_ATTRIBUTE_ARCHIVE | FILE_ATTRIBUTE_HIDDEN |
                                    FILE_ATTRIBUTE_NOT_CONTENT_INDEXED | FILE_ATTRIBUTE_SYSTEM;
  const DWORD old_attributes = read_attributes(handle).FileAttributes;
  const DWORD attributes =
      (old_attributes & kKeptAttributes) | (is_read_only ? FILE_ATTRIBUTE_READONLY : 0);
  // Zero would leave them unchanged.
  return old_attributes != INVALID_FILE_ATTRIBUTES &&
         try_set_basic_information(
             handle, {.FileAttributes = attributes == 0 ? FILE_ATTRIBUTE_NORMAL : attributes});
}

bool try_set_modification_time(HANDLE handle, FileTime time) {
  return try_set_basic_information(handle, {.LastWriteTime = {.QuadPart = to_ticks(time)}});
}

bool try_delete_entry(HANDLE handle) {
  ULONG flags = kPosixDeleteFlags;
  if (try_set_information(handle, kDispositionInformationEx, &flags, sizeof(flags))) {
    return true;
  }
  FILE_DISPOSITION_INFO information{TRUE};
  return is_last_error_lack_of_support() &&
         (!is_read_only(handle) || try_set_read_only(handle, false)) &&
         ::SetFileInformationByHandle(handle, FileDispositionInfo, &information,
                                      sizeof(information));
}

bool try_rename_entry(HANDLE handle, HANDLE parent, std::wstring destination, bool replaces) {
  const std::wstring extended_path = destination;
  if (parent == nullptr && destination.size() > 1) {
    destination[1] = L'?';  // The kernel's form of the prefix is \??\.
  }
  const size_t name_bytes = destination.size() * sizeof(wchar_t);
  std::vector<char> buffer(sizeof(RenameInformation) + name_bytes);
  auto& information = *reinterpret_cast<RenameInformation*>(buffer.data());
  information.parent = parent;
  information.name_bytes = static_cast<ULONG>(name_bytes);
  std::memcpy(buffer.data() + offsetof(RenameInformation, name), destination.data(), name_bytes);
  const auto try_rename = [&](int type, ULONG flags) {
    information.flags = flags;
    return try_set_information(handle, type, buffer.data(), buffer.size());
  };
  if (!replaces) {
    return try_rename(kRenameInformation, FALSE);
  }
  if (try_rename(kRenameInformationEx, kPosixReplaceFlags)) {
    return true;
  }
  if (!is_last_error_lack_of_support()) {
    return false;
  }
  ::SetFileAttributesW(extended_path.c_str(), FILE_ATTRIBUTE_NORMAL);
  return try_rename(kRenameInformation, TRUE);
}

Path make_removed_path(const Path& directory) {
  return directory / generate_unique_name("tmp_weir_removed_");
}

bool try_flush_entry(HANDLE handle) {
  if (::FlushFileBuffers(handle)) {
    return true;
  }
  const bool is_directory = read_entry_type(handle) == FileType::directory;
  if (!is_directory && ::GetLastError() != ERROR_ACCESS_DENIED) {
    return false;
  }
  const bool was_read_only = !is_directory && is_read_only(handle);
  if (was_read_only) {
    try_set_read_only(handle, false);
  }
  FileDescriptor writable;
  const auto try_open = [&] { return (writable = try_reopen(handle, FILE_APPEND_DATA)).is_open(); };
  const bool is_flushed = (is_directory ? try_open() : retry_while_in_use(try_open)) &&
                          ::FlushFileBuffers(to_handle(writable.get()));
  const DWORD code = ::GetLastError();
  if (was_read_only) {
    try_set_read_only(handle, true);
  }
  ::SetLastError(code);
  // Not every file system flushes directories, and a user may lack the right to, as for C:\.
  return is_flushed ||
         (is_directory && (code == ERROR_ACCESS_DENIED || code == ERROR_SHARING_VIOLATION ||
                           is_last_error_lack_of_support()));
}

}  // namespace weir
