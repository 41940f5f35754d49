// The mounts in the mount namespace of this process, mainly Weir's own.

#pragma once

#include <vector>

#include "platform/file.h"

namespace weir::client {

inline constexpr std::string_view kTreeFileSystemType = "weir";
inline constexpr std::string_view kControlFileSystemType = "weir-control";

struct MountTableEntry {
  Path path;
  std::string source;
  bool is_working_tree = false;
};

// Includes dead mounts. It sends no request to any mount.
std::vector<MountTableEntry> list_mounts();

// Returns the mount points of the writable local file systems, newest first. It omits those at or
// below a mount of another type, such as NFS or FUSE, where resolving the path may block.
std::vector<Path> list_local_mount_points();

// Whether `path` is in a FUSE mount that a process serves.
bool is_mount_live(const Path& path);

// Whether `path` is in a mount whose process has ended.
bool is_mount_dead(const Path& path);

// Does nothing unless Weir has a mount at `path`. Throws conflict if it is in use, unless
// `detaches_if_busy`.
void remove_mount(const Path& path, bool detaches_if_busy);

// Throws invalid_input, with what to do, if this user cannot mount with FUSE.
void check_fuse_available();

}  // namespace weir::client
