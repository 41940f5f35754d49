// Who may use a file. Windows has only the read-only attribute for Permissions, and leaves the rest
// to inherited access control lists.

#pragma once

#include "platform/file_status.h"

namespace weir {

inline constexpr Permissions kExecutablePermissions = 0777;  // Also those of a directory.
inline constexpr Permissions kWritePermissions = 0222;
inline constexpr Permissions kOwnerWritePermission = 0200;

// The bits of `permissions` that a new file of this process gets.
Permissions apply_umask(Permissions permissions);

// These are false for an absent path.
bool is_readable(const Path& path);
bool is_readable_and_writable(const Path& path);
// Whether Git would run the file as a hook.
bool is_runnable(const Path& path);
// Whether `directory` exists, and this user lacks the right in question.
bool is_listing_denied(const Path& directory);
bool is_entry_denied(const Path& directory);

// Throws io_failure.
void set_permissions(const Path& path, Permissions permissions);
// Returns false on any failure.
bool try_set_permissions(const Path& path, Permissions permissions);
// Returns false if `file` belongs to another user. Throws io_failure on other failures.
bool try_set_permissions(const File& file, Permissions permissions);

// Lets the owner list and change `path` if it is a directory, and no link to one. Failures are
// ignored.
void grant_owner_access(const Path& path);

// Creates the directory `path` for this user alone, unless it exists. Returns whether it is such a
// directory. Throws io_failure that names it as `description`.
bool ensure_private_directory(const Path& path, std::string_view description);

// Tells this user from the others of the machine, in a file name.
std::string get_user_id();

}  // namespace weir
