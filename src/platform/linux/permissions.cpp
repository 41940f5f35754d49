#include "platform/permissions.h"

#include "platform/file_status.h"
#include "platform/linux/system_call.h"

namespace weir {
namespace {

// umask(2) cannot read the mask without changing it, which other threads would see.
Permissions read_umask() {
  constexpr std::string_view kLabel = "Umask:";
  constexpr int kOctalBase = 8;
  const Bytes status = read_file_if_exists("/proc/self/status").value_or("");
  const size_t position = status.find(kLabel);
  return position == Bytes::npos
             ? S_IWGRP | S_IWOTH
             : std::strtoul(status.c_str() + position + kLabel.size(), nullptr, kOctalBase);
}

}  // namespace

Permissions apply_umask(Permissions permissions) {
  static const Permissions mask = read_umask();
  return permissions & ~mask;
}

bool is_readable(const Path& path) {
  return ::access(path.c_str(), R_OK) == 0;
}

bool is_readable_and_writable(const Path& path) {
  return ::access(path.c_str(), R_OK | W_OK) == 0;
}

bool is_runnable(const Path& path) {
  return ::access(path.c_str(), X_OK) == 0;
}

bool is_listing_denied(const Path& directory) {
  return ::access(directory.c_str(), R_OK | X_OK) != 0 && errno == EACCES;
}

bool is_entry_denied(const Path& directory) {
  return ::access(directory.c_str(), X_OK) != 0 && errno == EACCES;
}

void set_permissions(const Path& path, Permissions permissions) {
  call_checked("change the permissions of", path,
               [&] { return ::chmod(path.c_str(), permissions); });
}

bool try_set_permissions(const Path& path, Permissions permissions) {
  return ::chmod(path.c_str(), permissions) == 0;
}

bool try_set_permissions(const File& file, Permissions permissions) {
  if (::fchmod(file.get_descriptor(), permissions) == 0) {
    return true;
  }
  if (errno != EPERM) {
    throw_system_error("change the permissions of", quote_text(file.get_path().string()));
  }
  return false;
}

void grant_owner_access(const Path& path) {
  const std::optional<FileStatus> status = try_get_entry_status(path);
  if (status && status->is_directory() && (status->permissions & S_IRWXU) != S_IRWXU) {
    try_set_permissions(path, status->permissions | S_IRWXU);
  }
}

bool ensure_private_directory(const Path& path, std::string_view description) {
  const std::optional<FileStatus> status = ::mkdir(path.c_str(), S_IRWXU) == 0 || errno == EEXIST
                                               ? try_get_entry_status(path)
                                               : std::nullopt;
  if (!status) {
    throw_system_error(fmt::format("create {}", description), quote_text(path.string()));
  }
  return status->is_directory() && is_owned_by_user(*status) &&
         (status->permissions & (S_IRWXG | S_IRWXO)) == 0;
}

std::string get_user_id() {
  return std::to_string(::geteuid());
}

}  // namespace weir
