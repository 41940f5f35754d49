#include "platform/permissions.h"

#include <absl/cleanup/cleanup.h>
#include <windows.h>
// It needs windows.h.
#include <sddl.h>

#include "platform/shared_permissions.h"
#include "platform/windows/entry.h"

namespace weir {
namespace {

constexpr Permissions kReadOnlyPermissions = 0444;

bool is_denied(const Path& directory, DWORD access) {
  return !try_open_target(directory, access).is_open() && ::GetLastError() == ERROR_ACCESS_DENIED;
}

bool try_apply_permissions(HANDLE handle, Permissions permissions) {
  // On a directory the attribute has another meaning.
  return read_entry_type(handle) == FileType::directory ||
         try_set_read_only(handle, (permissions & kOwnerWritePermission) == 0);
}

std::string format_sid(PSID sid) {
  char* text = nullptr;
  check_call(::ConvertSidToStringSidA(sid, &text), "format", "a security identifier");
  const absl::Cleanup free_text = [&] { ::LocalFree(text); };
  return text;
}

std::optional<std::string> read_owner_sid(const Path& path) {
  alignas(SECURITY_DESCRIPTOR) char buffer[kKibibyte];
  DWORD size = 0;
  PSID owner = nullptr;
  BOOL is_defaulted = FALSE;
  return ::GetFileSecurityW(to_extended_path(path).c_str(), OWNER_SECURITY_INFORMATION, buffer,
                            sizeof(buffer), &size) &&
                 ::GetSecurityDescriptorOwner(buffer, &owner, &is_defaulted) && owner != nullptr
             ? std::optional(format_sid(owner))
             : std::nullopt;
}

}  // namespace

Permissions apply_umask(Permissions permissions) {
  return kReadOnlyPermissions | (permissions & kOwnerWritePermission);
}

bool is_readable(const Path& path) {
  return try_open_target(path, FILE_READ_DATA).is_open() ||
         ::GetLastError() == ERROR_SHARING_VIOLATION;
}

bool is_readable_and_writable(const Path& path) {
  return try_open_target(path, FILE_READ_DATA | FILE_WRITE_DATA).is_open() ||
         ::GetLastError() == ERROR_SHARING_VIOLATION;
}

// Git for Windows runs a hook of any content, and also looks for one with the extension.
bool is_runnable(const Path& path) {
  return try_get_file_status(path) || try_get_file_status(path.string() + ".exe");
}

bool is_listing_denied(const Path& directory) {
  return is_denied(directory, FILE_LIST_DIRECTORY);
}

bool is_entry_denied(const Path& directory) {
  return is_denied(directory, 0);
}

void set_permissions(const Path& path, Permissions permissions) {
  check_call(try_set_permissions(path, permissions), "change the permissions of", path);
}

bool try_set_permissions(const Path& path, Permissions permissions) {
  const FileDescriptor entry = try_open_target(path, FILE_WRITE_ATTRIBUTES);
  return entry.is_open() && try_apply_permissions(to_handle(entry.get()), permissions);
}

bool try_set_permissions(const File& file, Permissions permissions) {
  const bool is_set = try_apply_permissions(get_handle(file), permissions);
  check_call(is_set || ::GetLastError() == ERROR_ACCESS_DENIED, "change the permissions of",
             file.get_path());
  return is_set;
}

void grant_owner_access(const Path& /*path*/) {}

bool ensure_private_directory(const Path& path, std::string_view description) {
  // It inherits nothing, and gives all rights to this user and the system, also for what is below.
  const std::string rights = fmt::format("D:P(A;OICI;FA;;;{})(A;OICI;FA;;;SY)", get_user_id());
  SECURITY_ATTRIBUTES security{.nLength = sizeof(security)};
  const absl::Cleanup free_descriptor = [&] { ::LocalFree(security.lpSecurityDescriptor); };
  check_call(::ConvertStringSecurityDescriptorToSecurityDescriptorA(
                 rights.c_str(), SDDL_REVISION_1, &security.lpSecurityDescriptor, nullptr) &&
                 (::CreateDirectoryW(to_extended_path(path).c_str(), &security) ||
                  ::GetLastError() == ERROR_ALREADY_EXISTS),
             fmt::format("create {}", description), path);
  // The group of administrators owns what an elevated process of this user has created.
  constexpr std::string_view kAdministratorsSid = "S-1-5-32-544";
  const std::optional<std::string> owner = read_owner_sid(path);
  return try_get_entry_type(path) == FileType::directory &&
         (owner == get_user_id() || owner == kAdministratorsSid);
}

std::optional<std::string> find_process_user(DWORD process_id) {
  const FileDescriptor process =
      adopt_handle(::OpenProcess(PROCESS_QUERY_LIMITED_INFORMATION, FALSE, process_id));
  HANDLE handle = nullptr;
  if (!process.is_open() || !::OpenProcessToken(to_handle(process.get()), TOKEN_QUERY, &handle)) {
    return std::nullopt;
  }
  const FileDescriptor token = adopt_handle(handle);
  alignas(TOKEN_USER) char buffer[sizeof(TOKEN_USER) + SECURITY_MAX_SID_SIZE];
  DWORD size = 0;
  return ::GetTokenInformation(handle, TokenUser, buffer, sizeof(buffer), &size)
             ? std::optional(format_sid(reinterpret_cast<TOKEN_USER*>(buffer)->User.Sid))
             : std::nullopt;
}

std::string get_user_id() {
  static const std::string sid = find_process_user(::GetCurrentProcessId()).value();
  return sid;
}

SharedPermissions::SharedPermissions(const Path& /*directory*/, const SharingRule& /*rule*/) {}

SharedPermissions::~SharedPermissions() = default;

void apply_shared_permissions(const Path& /*path*/) {}

}  // namespace weir
