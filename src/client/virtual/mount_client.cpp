#include "client/virtual/mount_client.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "client/auth/token_variable.h"
#include "client/daemon/daemon_client.h"
#include "client/daemon/local_socket.h"
#include "client/daemon/workspace_registry.h"
#include "client/fetch/remote_nodes.h"
#include "client/store/config_backup.h"
#include "client/store/paths.h"
#include "client/store/staged_file.h"
#include "client/virtual/mount_process.h"
#include "client/virtual/state/virtual.pb.h"
#include "client/virtual/submodule_links.h"
#include "platform/file_system.h"
#include "platform/linux/system_call.h"
#include "util/retry.h"
#include "util/schema.h"
#include "util/text.h"

namespace weir::client {
namespace {

// A process that is unmounting answers for a moment after its mounts have gone.
constexpr std::chrono::seconds kUnmountTimeout{2};
constexpr std::chrono::seconds kRenewalRequestTimeout{3};

GitDirectory get_git_directory(const VirtualWorkspace& workspace) {
  const Path git_dir = workspace.find_git_directory();
  return {.git_dir = git_dir, .common_dir = git_dir};
}

std::vector<std::string> read_token_origins(const VirtualWorkspace& workspace) {
  if (!has_token_variable()) {
    return {};  // Saves a process.
  }
  return list_token_origins(get_git_directory(workspace), load_mount_config(workspace));
}

// The mount has the token already, so the command works without the daemon.
void pass_token_to_daemon(const VirtualWorkspace& workspace,
                          const std::vector<std::string>& origins) {
  try {
    call_daemon(kRenewPinsMethod, encode_workspace_request(workspace.work_tree, origins),
                kRenewalRequestTimeout);
  } catch (const Error& error) {
    fmt::print(stderr, "weir: warning: cannot pass WEIR_TOKEN on for the renewal of pins: {}\n",
               error.what());
  }
}

// Returns nullopt if no process serves `workspace`. Throws conflict if one does, and the files at
// its path are not that process's mount.
std::optional<Bytes> offer_token(const VirtualWorkspace& workspace,
                                 const std::vector<std::string>& origins) {
  // Each job of a build agent may have a token of its own, which ends with it.
  const Bytes offer = encode_token_offer(origins);
  std::optional<Bytes> response;
  const auto is_consistent = [&] {
    response = try_call_mount(workspace, kOfferTokenMethod, offer);
    return !response ||
           (is_mount_live(workspace.work_tree) &&
            is_mount_live(VirtualStatePaths(workspace.get_outer_git_directory()).control));
  };
  if (!poll_until(is_consistent, kUnmountTimeout, Milliseconds(10))) {
    throw Error(ErrorCode::conflict,
                "{} is mounted at another path or in another mount namespace, and that mount is "
                "not visible here; bind its parent directory recursively while it is mounted, as "
                "'mount --rbind' does, or run 'weir unmount'",
                quote_text(workspace.work_tree.string()));
  }
  return response;
}

void warn_of_unmounted_writes(const VirtualWorkspace& workspace) {
  const VirtualStatePaths paths(workspace.get_outer_git_directory());
  std::vector<std::string> files;
  for (const Path& directory : list_directory(paths.unmounted_writes)) {
    std::ranges::copy(list_directory(directory), std::back_inserter(files));
  }
  if (!files.empty()) {
    std::ranges::sort(files);
    fmt::print(stderr,
               "weir: warning: files were written to {} while it was not mounted. A mount hides "
               "such files, so they are now at these paths; move them back or delete them:{}\n",
               quote_text(workspace.work_tree.string()), format_list(files));
  }
}

// As mount_workspace(), but it does not register the workspace.
bool start_mount(const VirtualWorkspace& workspace) {
  restore_damaged_config(workspace.find_git_directory());
  const std::vector<std::string> origins = read_token_origins(workspace);
  const std::optional<Bytes> response = offer_token(workspace, origins);
  if (!response) {
    check_fuse_available();
    call_daemon(kMountMethod, encode_workspace_request(workspace.work_tree, origins));
    repair_submodule_links(workspace.work_tree, workspace.get_outer_git_directory());
  } else if (!response->empty()) {
    pass_token_to_daemon(workspace, origins);
  }
  return !response;
}

// As unmount_workspace(), but it keeps the workspace registered.
void stop_mount(const VirtualWorkspace& workspace, bool is_forced) {
  // A dead mount may hide an inner Git directory, or may have none any more.
  if (is_mount_dead(workspace.work_tree) && !exists(workspace.get_outer_git_directory())) {
    remove_mount(workspace.work_tree, is_forced);
  }
  if (try_call_mount(workspace, kOfferTokenMethod)) {
    if (is_mount_live(workspace.work_tree)) {
      flush_mapped_files(workspace.work_tree);
    }
    try_call_mount(workspace, is_forced ? kDetachMethod : kUnmountMethod);
  }
  finish_unmount(workspace);
}

}  // namespace

proto::MountStatus get_mount_status(const Path& git_dir) {
  return parse_message<proto::MountStatus>(call_mount_process(git_dir, kMountStatusMethod));
}

std::optional<Bytes> try_call_mount(const VirtualWorkspace& workspace, std::string_view method,
                                    ByteView request) {
  try {
    return try_call(VirtualStatePaths(workspace.find_git_directory()).socket, method, request);
  } catch (const Disconnection&) {
    return std::nullopt;
  }
}

// close(2) of any descriptor writes the file's dirty pages and waits. syncfs(2) need not wait.
void flush_mapped_files(const Path& work_tree) {
  const std::optional<VirtualWorkspace> workspace = VirtualWorkspace::find(work_tree);
  std::optional<Bytes> paths;
  try {
    paths = workspace ? try_call_mount(*workspace, kListMappableFilesMethod) : std::nullopt;
  } catch (const Error& error) {
    // A process of release 0.3.0 lacks the method.
    if (error.get_code() != ErrorCode::conflict) {
      throw;
    }
  }
  const File root = open_with_flags(work_tree, O_RDONLY | O_DIRECTORY);
  if (!paths) {
    ::syncfs(root.get_descriptor());
    return;
  }
  const std::vector<std::string> names = absl::StrSplit(*paths, '\0', absl::SkipEmpty());
  for (const std::string& name : names) {
    // A file that has been renamed or removed meanwhile is a change that the mount knows of.
    const FileDescriptor file(::openat(root.get_descriptor(), name.c_str(),
                                       O_RDONLY | O_NONBLOCK | O_NOFOLLOW | O_CLOEXEC));
  }
}

Config load_mount_config(const VirtualWorkspace& workspace) {
  const GitDirectory directory = get_git_directory(workspace);
  try {
    return Config::load(directory);
  } catch (const Error&) {
    if (is_mount_dead(workspace.work_tree)) {
      remove_mount(workspace.work_tree, /*detaches_if_busy=*/true);
    }
    return Config::load(directory);
  }
}

bool mount_workspace(const VirtualWorkspace& workspace) {
  const bool has_mounted = start_mount(workspace);
  if (has_mounted) {
    WorkspaceRegistry::open_mounts().add_workspace(workspace.work_tree);
    WorkspaceRegistry::open_workspaces().add_workspace(workspace.work_tree);
  }
  warn_of_unmounted_writes(workspace);
  return has_mounted;
}

void unmount_workspace(const VirtualWorkspace& workspace, bool is_forced) {
  stop_mount(workspace, is_forced);
  WorkspaceRegistry::open_mounts().remove_workspace(workspace.work_tree);
}

void run_while_mounted(const VirtualWorkspace& workspace, absl::FunctionRef<void()> operation) {
  const bool was_dead = is_mount_dead(workspace.work_tree);
  // start_mount() would pass WEIR_TOKEN to a live mount.
  const bool must_unmount =
      !is_mount_live(workspace.work_tree) && start_mount(workspace) && !was_dead;
  const absl::Cleanup unmount = [&] {
    try {
      if (must_unmount) {
        // The daemon's renewal of pins opens the root for a moment.
        retry_on_error(
            {.timeout = kUnmountTimeout},
            [](const Error& error) { return error.get_code() == ErrorCode::conflict; },
            [&] { stop_mount(workspace, /*is_forced=*/false); });
      }
    } catch (const std::runtime_error& error) {
      fmt::print(stderr, "weir: warning: cannot unmount {} again: {}\n",
                 quote_text(workspace.work_tree.string()), error.what());
    }
  };
  warn_of_unmounted_writes(workspace);
  // It makes the unmount of a concurrent call fail during `operation`.
  const File root = open_with_flags(workspace.work_tree, O_RDONLY | O_DIRECTORY);
  operation();
}

bool recover_workspace(const Path& path) {
  VirtualWorkspace::restore_marker(path);
  check_not_copy_of_mount(path);
  const std::optional<VirtualWorkspace> workspace = VirtualWorkspace::find(path);
  return workspace && mount_workspace(*workspace);
}

bool is_mount_salvaged(const GitDirectory& directory) {
  if (!is_virtual_workspace(directory)) {
    return false;
  }
  return !get_mount_status(directory.git_dir).checkout().salvage_directory().empty();
}

Bytes call_mount_process(const Path& git_dir, std::string_view method, ByteView request) {
  // The caller of a switch must hold its locks for as long as the process may still commit it.
  const std::chrono::seconds timeout =
      method == kSwitchTreeMethod ? std::chrono::years(1) : std::chrono::seconds();
  std::optional<Bytes> response =
      try_call(VirtualStatePaths(git_dir).socket, method, request, timeout);
  if (!response) {
    throw Disconnection();
  }
  return std::move(*response);
}

}  // namespace weir::client
