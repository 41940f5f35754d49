#include "client/location/worktrees.h"

#include "client/location/virtual_workspace.h"
#include "client/store/local_repository.h"

namespace weir::client {
namespace {

Path get_recorded_work_tree(const GitDirectory& directory, const Path& git_dir) {
  if (git_dir != directory.common_dir) {
    const Bytes content = read_file_if_exists(git_dir / "gitdir").value_or("");
    return (git_dir / content.substr(0, content.find('\n'))).parent_path();
  }
  if (exists(git_dir / kVirtualStateDirectory)) {
    for (const VirtualWorkspace& workspace : VirtualWorkspace::list_mounted()) {
      if (std::error_code absent;
          equivalent(workspace.get_outer_git_directory(), git_dir, absent)) {
        return workspace.work_tree;
      }
    }
  }
  const Config config = Config::load_file(git_dir / "config");
  // `git sparse-checkout` moves core.worktree to this file.
  if (const Path path = git_dir / "config.worktree";
      config.get_bool("extensions.worktreeConfig") == true && exists(path)) {
    if (const auto work_tree = Config::load_file(path).get_string("core.worktree")) {
      return git_dir / *work_tree;
    }
  }
  return git_dir / config.get_string("core.worktree").value_or("..");
}

}  // namespace

std::vector<GitDirectory> list_other_worktrees(const GitDirectory& directory) {
  std::vector<GitDirectory> worktrees;
  for (const Path& git_dir : list_worktree_directories(directory)) {
    std::error_code absent;
    if (equivalent(git_dir, directory.git_dir, absent) || !is_directory(git_dir, absent)) {
      continue;
    }
    const Path work_tree = get_recorded_work_tree(directory, git_dir);
    if (!exists(work_tree / ".git", absent)) {
      continue;
    }
    try {
      GitDirectory worktree = GitDirectory::open(canonical(work_tree));
      if (equivalent(worktree.git_dir, git_dir, absent)) {
        worktrees.push_back(std::move(worktree));
      }
    } catch (const Error& error) {
      // The path has no repository now, or it is another user's.
      if (error.get_code() != ErrorCode::not_found &&
          error.get_code() != ErrorCode::permission_denied) {
        throw;
      }
    }
  }
  return worktrees;
}

}  // namespace weir::client
