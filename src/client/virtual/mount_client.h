// How commands mount, unmount and reach virtual workspaces.

#pragma once

#include <absl/functional/function_ref.h>

#include "client/store/config.h"
#include "client/virtual/state/layout.h"
#include "client/virtual/state/virtual.pb.h"

namespace weir::client {

inline constexpr char kMountMethod[] = "mount";  // Of the daemon. It takes a WorkspaceRequest.

// Does nothing if the workspace is mounted and served. Returns whether it had to mount. Throws
// conflict if its process serves a mount that this mount namespace lacks. It warns of files that
// were written while the workspace was not mounted.
bool mount_workspace(const VirtualWorkspace& workspace);

// Throws conflict if a process uses the mount, unless `is_forced`.
void unmount_workspace(const VirtualWorkspace& workspace, bool is_forced);

// Calls `operation` while `workspace` is mounted. If it was unmounted, it is unmounted afterwards,
// unless another process has entered it. Throws as mount_workspace() does.
void run_while_mounted(const VirtualWorkspace& workspace, absl::FunctionRef<void()> operation);

// If the absolute `path` is in a workspace that is unmounted or whose process has died, mounts that
// and returns true. For any other path it costs a few system calls. Throws an Error with the remedy
// if `path` is in a copy or a bind mount that cannot work.
bool recover_workspace(const Path& path);

// Returns once the mount at `work_tree` has got all earlier stores to shared mappings of its files.
void flush_mapped_files(const Path& work_tree);

// Loads the Git configuration of `workspace`. It removes a dead mount that makes this fail, as one
// does that has an included file.
Config load_mount_config(const VirtualWorkspace& workspace);

// Whether `directory` is that of a mount that has no tree, because its state was damaged.
bool is_mount_salvaged(const GitDirectory& directory);

// Calls the mount process of the workspace with the Git directory `git_dir`.
Bytes call_mount_process(const Path& git_dir, std::string_view method, ByteView request = {});

proto::MountStatus get_mount_status(const Path& git_dir);

// Returns nullopt if no process serves `workspace`, or if it ends during the call.
std::optional<Bytes> try_call_mount(const VirtualWorkspace& workspace, std::string_view method,
                                    ByteView request = {});

}  // namespace weir::client
