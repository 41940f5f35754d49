// For code that only Windows builds. A function that fails without an exception leaves the cause in
// GetLastError().

#pragma once

#include <absl/functional/function_ref.h>
#include <windows.h>

#include <chrono>
#include <string>

#include "platform/file_status.h"
#include "util/error.h"
#include "util/text.h"

namespace weir {

inline constexpr auto kStatusDeletePending = static_cast<LONG>(0xC0000056);
inline constexpr DWORD kShareAll = FILE_SHARE_READ | FILE_SHARE_WRITE | FILE_SHARE_DELETE;
inline constexpr std::chrono::seconds kInUseTimeout{2};

// Both replace an invalid sequence by U+FFFD.
std::wstring to_utf16(std::string_view text);
std::string to_utf8(std::wstring_view text);

// Returns the absolute form with the prefix \\?\, which has no limit of 260 characters.
std::wstring to_extended_path(const Path& path);

inline HANDLE to_handle(int descriptor) {
  return ::LongToHandle(descriptor);
}
inline HANDLE get_handle(const File& file) {
  return to_handle(file.get_descriptor());
}
// The result is closed for a null or invalid `handle`.
inline FileDescriptor adopt_handle(HANDLE handle) {
  return FileDescriptor(handle == nullptr ? -1 : ::HandleToLong(handle));
}
FileDescriptor duplicate_handle(HANDLE handle, bool is_inheritable = false);

// Throws io_failure with the message "cannot `action` `path`: CAUSE".
[[noreturn]] void throw_last_error(std::string_view action, const Path& path);
inline void check_call(bool has_succeeded, std::string_view action, const Path& path) {
  if (!has_succeeded) {
    throw_last_error(action, path);
  }
}
// Whether the last call failed because nothing has that name.
bool is_last_error_absence();

// Virus scanners and indexers open new files briefly, so `call` is repeated for up to kInUseTimeout
// while it fails as it does for a file that is in use.
bool retry_while_in_use(absl::FunctionRef<bool()> call);

// CreateFileW with kShareAll. An entry whose removal is pending gives ERROR_DELETE_PENDING.
FileDescriptor try_open_path(const Path& path, DWORD access, DWORD disposition, DWORD flags);
// Opens an existing entry of any type, or what it leads to.
FileDescriptor try_open_entry(const Path& path, DWORD access);
FileDescriptor try_open_target(const Path& path, DWORD access);

// The path without links, short names and substituted drives. Empty on failure.
Path read_final_path(HANDLE handle);

std::optional<FileStatus> try_get_handle_status(HANDLE handle);
FileTime to_file_time(int64_t ticks);
int64_t to_ticks(FileTime time);

// As get_user_id(). Returns nullopt if the process has ended or may not be inspected.
std::optional<std::string> find_process_user(DWORD process_id);

// Text that identifies the open entry on this machine, for the names of kernel objects.
std::string format_file_id(const File& file);

}  // namespace weir
