#include "client/virtual/file_monitor_hook.h"

#include <unistd.h>

#include "client/store/git_command.h"
#include "client/store/linux/git_workarounds.h"
#include "client/virtual/mount_client.h"
#include "client/virtual/mount_process.h"
#include "platform/environment.h"

namespace weir::client {
namespace {

constexpr char kSubmodulesFileName[] = ".gitmodules";

// A diff with line counts fetches, in one request, the blobs that the reset compares.
void fetch_reset_blobs(const VirtualWorkspace& workspace,
                       const std::vector<std::string>& operands) {
  GitCommand diff{{"--git-dir", workspace.get_outer_git_directory(), "--work-tree",
                   workspace.work_tree, "-c", "core.fsmonitor=false", "diff", "--cached",
                   "--numstat", "--no-renames", "--no-textconv", "--diff-filter=M"}};
  diff.arguments.insert(diff.arguments.end(), operands.begin(), operands.end());
  try_run_git(workspace.work_tree / find_environment_variable("GIT_PREFIX").value_or(""), diff);
}

}  // namespace

std::optional<Bytes> list_changed_paths(const Path& work_tree, std::string_view token) {
  const std::optional<VirtualWorkspace> workspace = VirtualWorkspace::find_at(work_tree);
  if (!workspace) {
    return std::nullopt;
  }
  // Also for a Git that compares stat data, which only a writeback changes.
  flush_mapped_files(work_tree);
  if (!can_use_file_monitor(::getppid())) {
    return std::nullopt;
  }
  if (const auto operands = find_unsafe_reset_operands(::getppid())) {
    fetch_reset_blobs(*workspace, *operands);
  }
  std::optional<Bytes> changes = try_call_mount(*workspace, kListChangesMethod, token);
  // `git mv` and `git rm` rewrite this file after they have asked, and would not stage it.
  if (std::error_code error; changes && exists(work_tree / kSubmodulesFileName, error)) {
    changes->append(kSubmodulesFileName).push_back('\0');
  }
  return changes;
}

}  // namespace weir::client
