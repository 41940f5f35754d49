#include "platform/windows/system_call.h"

#include <algorithm>

#include "platform/file_names.h"
#include "util/retry.h"

extern "C" LONG NTAPI RtlGetLastNtStatus();

namespace weir {
namespace {

constexpr std::wstring_view kExtendedPrefix = LR"(\\?\)";
constexpr std::wstring_view kExtendedNetworkPrefix = LR"(\\?\UNC\)";
constexpr std::wstring_view kDevicePrefix = LR"(\\.\)";
constexpr std::wstring_view kNetworkPrefix = LR"(\\)";

// For a function that returns the needed size if `size` is too small, and otherwise the length.
std::wstring read_text(absl::FunctionRef<DWORD(wchar_t* buffer, DWORD size)> call) {
  std::wstring text(MAX_PATH, L'\0');
  while (true) {
    const DWORD length = call(text.data(), static_cast<DWORD>(text.size()));
    const bool is_complete = length < text.size();
    text.resize(is_complete ? length : length + 1);
    if (is_complete) {
      return text;
    }
  }
}

FileDescriptor try_open_existing(const Path& path, DWORD access, DWORD flags) {
  return try_open_path(path, access | FILE_READ_ATTRIBUTES, OPEN_EXISTING,
                       FILE_FLAG_BACKUP_SEMANTICS | flags);
}

}  // namespace

std::wstring to_utf16(std::string_view text) {
  const auto size = static_cast<int>(text.size());
  std::wstring result(text.size(), L'\0');
  result.resize(
      size == 0 ? 0 : ::MultiByteToWideChar(CP_UTF8, 0, text.data(), size, result.data(), size));
  return result;
}

std::string to_utf8(std::wstring_view text) {
  constexpr int kMaxBytesPerUnit = 3;
  const auto size = static_cast<int>(text.size());
  std::string result(text.size() * kMaxBytesPerUnit, '\0');
  result.resize(size == 0 ? 0
                          : ::WideCharToMultiByte(CP_UTF8, 0, text.data(), size, result.data(),
                                                  size * kMaxBytesPerUnit, nullptr, nullptr));
  return result;
}

std::wstring to_extended_path(const Path& path) {
  const std::wstring text = to_utf16(path.string());
  std::wstring full_path = read_text([&](wchar_t* buffer, DWORD size) {
    return ::GetFullPathNameW(text.c_str(), size, buffer, nullptr);
  });
  if (full_path.empty() || full_path.starts_with(kExtendedPrefix) ||
      full_path.starts_with(kDevicePrefix)) {
    return full_path;
  }
  return full_path.starts_with(kNetworkPrefix)
             ? full_path.replace(0, kNetworkPrefix.size(), kExtendedNetworkPrefix)
             : full_path.insert(0, kExtendedPrefix);
}

FileDescriptor duplicate_handle(HANDLE handle, bool is_inheritable) {
  HANDLE result = nullptr;
  if (handle != INVALID_HANDLE_VALUE) {  // That value also denotes the current process.
    ::DuplicateHandle(::GetCurrentProcess(), handle, ::GetCurrentProcess(), &result, 0,
                      is_inheritable, DUPLICATE_SAME_ACCESS);
  }
  return adopt_handle(result);
}

void throw_last_error(std::string_view action, const Path& path) {
  const auto code = static_cast<int>(::GetLastError());
  throw Error(ErrorCode::io_failure, "cannot {} {}: {}", action, quote_text(path.string()),
              std::system_category().message(code));
}

bool is_last_error_absence() {
  const DWORD code = ::GetLastError();
  return code == ERROR_FILE_NOT_FOUND || code == ERROR_PATH_NOT_FOUND || code == ERROR_DIRECTORY ||
         code == ERROR_INVALID_NAME || code == ERROR_FILENAME_EXCED_RANGE ||
         code == ERROR_DELETE_PENDING;
}

bool retry_while_in_use(absl::FunctionRef<bool()> call) {
  RetrySchedule schedule(
      {.timeout = kInUseTimeout, .first_delay = Milliseconds(1), .max_delay = Milliseconds(100)});
  while (!call()) {
    const DWORD code = ::GetLastError();
    if ((code != ERROR_SHARING_VIOLATION && code != ERROR_ACCESS_DENIED) ||
        !schedule.wait_for_next_attempt()) {
      ::SetLastError(code);
      return false;
    }
  }
  return true;
}

FileDescriptor try_open_path(const Path& path, DWORD access, DWORD disposition, DWORD flags) {
  const std::wstring system_path = to_extended_path(path);
  FileDescriptor descriptor = adopt_handle(
      ::CreateFileW(system_path.c_str(), access, kShareAll, nullptr, disposition, flags, nullptr));
  if (!descriptor.is_open() && ::GetLastError() == ERROR_ACCESS_DENIED &&
      ::RtlGetLastNtStatus() == kStatusDeletePending) {
    ::SetLastError(ERROR_DELETE_PENDING);
  }
  return descriptor;
}

FileDescriptor try_open_entry(const Path& path, DWORD access) {
  return try_open_existing(path, access, FILE_FLAG_OPEN_REPARSE_POINT);
}

FileDescriptor try_open_target(const Path& path, DWORD access) {
  return try_open_existing(path, access, 0);
}

Path read_final_path(HANDLE handle) {
  std::wstring text = read_text([&](wchar_t* buffer, DWORD size) {
    return ::GetFinalPathNameByHandleW(handle, buffer, size, FILE_NAME_NORMALIZED);
  });
  if (text.starts_with(kExtendedNetworkPrefix)) {
    text.replace(0, kExtendedNetworkPrefix.size(), kNetworkPrefix);
  } else if (text.starts_with(kExtendedPrefix)) {
    text.erase(0, kExtendedPrefix.size());
  }
  return normalize_separators(to_utf8(text));
}

std::string format_file_id(const File& file) {
  const FileId id = get_file_status(file).id;
  return fmt::format("{:x}-{:x}", id.device, id.inode);
}

}  // namespace weir
