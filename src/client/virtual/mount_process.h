// The process that serves one virtual workspace. The daemon starts one for each mount, so that each
// has the credentials and settings of the command that mounted it.

#pragma once

#include <absl/functional/function_ref.h>

#include <csignal>

#include "client/virtual/state/layout.h"

namespace weir::client {

// The calls on the socket VirtualStatePaths::socket. virtual.proto has their messages.
inline constexpr char kMountStatusMethod[] = "status";  // Returns a MountStatus.
// Takes a result of encode_token_offer(). The response is empty unless that is a new one. Each
// command begins with it, so it also recovers the files that the mount hides.
inline constexpr char kOfferTokenMethod[] = "offer-token";
inline constexpr char kSwitchTreeMethod[] = "switch";  // Takes a SwitchRequest.
inline constexpr char kFinishHeadMoveMethod[] = "finish-head-move";
inline constexpr char kListChangesMethod[] = "list-changes";  // As Git's fsmonitor hook.
// These two take and return paths, each of which ends with a null byte.
inline constexpr char kPrefetchPathsMethod[] = "prefetch-paths";
inline constexpr char kListReadsMethod[] = "list-reads";
// Returns, in that format, the files that may have a writable shared mapping.
inline constexpr char kListMappableFilesMethod[] = "list-mappable-files";
inline constexpr char kUnmountMethod[] = "unmount";  // Fails if the mount is busy.
inline constexpr char kDetachMethod[] = "detach";    // Unmounts it in any case.

// The process gets it when its daemon has died. It then saves the stores to shared mappings and
// exits. Its dead mounts stay, so that no write goes to the bare mount point.
inline constexpr int kDaemonDeathSignal = SIGUSR1;

// Removes what a killed process has left, mounts, and calls `report_ready`. After an unmount, a
// stop signal or the deletion of its socket it exits the process. It returns only if another
// process serves the workspace.
void run_mount_process(const VirtualWorkspace& workspace, absl::FunctionRef<void()> report_ready);

// Waits for the workspace's process to end. Then it removes that one's mounts, and moves the Git
// directory into the working tree.
void finish_unmount(const VirtualWorkspace& workspace);

}  // namespace weir::client
