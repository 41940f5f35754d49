// Files with the attribute `lockable` are read-only unless the user holds their lock.

#pragma once

#include <set>
#include <span>

#include "client/workspace/files/working_directory.h"

namespace weir::client {

using LockedPathSet = std::set<std::string, std::less<>>;

// The paths that this workspace has locked and not released.
LockedPathSet read_held_paths(const GitDirectory& directory);

// Knows the locks that were taken through this repository, without asking the server. Thread-safe.
class LockablePolicy {
 public:
  explicit LockablePolicy(const LocalRepository& repository);
  // Makes no file read-only.
  LockablePolicy() : is_enabled_(false) {}

  bool is_read_only(std::string_view path, const Conversion& conversion) const {
    return conversion.is_lockable && is_enabled_ && !held_paths_.contains(path);
  }

 private:
  const bool is_enabled_;  // lfs.setLockableReadOnly
  const LockedPathSet held_paths_;
};

// Records that the user now holds, or no longer holds, the locks of `paths`, which are from the
// root. It makes the lockable files among them writable or read-only.
void record_held_locks(LocalRepository& repository, std::span<const std::string> paths,
                       bool is_held);

// Makes the lockable files among `paths` writable if the user holds their lock, or else read-only.
void apply_lockable_modes(LocalRepository& repository, std::span<const std::string> paths);

// Sets or clears the write permissions of the regular file at `path`, if there is one. To make
// another user's file writable, it replaces the file with a copy. Returns false if such
// a file stays writable, since a copy of it could miss a write.
bool try_set_read_only(const Directory& root, std::string_view path, bool is_read_only);
// The same, but it throws io_failure in that case.
void set_read_only(const Directory& root, std::string_view path, bool is_read_only);

}  // namespace weir::client
