#include "client/location/worktrees.h"

#include <algorithm>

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

// Returns the canonical path of the worktree of `git_dir`, unless that is `directory` or has no
// .git.
std::optional<Path> find_other_work_tree(const GitDirectory& directory, const Path& git_dir) {
  std::error_code absent;
  if (equivalent(git_dir, directory.git_dir, absent) || !is_directory(git_dir, absent)) {
    return std::nullopt;
  }
  const Path work_tree = get_recorded_work_tree(directory, git_dir);
  return exists(work_tree / ".git", absent) ? std::optional(canonical(work_tree)) : std::nullopt;
}

// Throws invalid_input if Git cannot read the .git of `work_tree`.
std::optional<GitDirectory> try_open_worktree(const Path& work_tree, const Path& git_dir) {
  try {
    GitDirectory worktree = GitDirectory::open(work_tree);
    if (std::error_code absent; equivalent(worktree.git_dir, git_dir, absent)) {
      return worktree;
    }
  } catch (const Error& error) {
    // The path has no repository now, or it is another user's.
    if (error.get_code() != ErrorCode::not_found &&
        error.get_code() != ErrorCode::permission_denied) {
      throw;
    }
  }
  return std::nullopt;
}

// A clean spares the Git directory.
bool is_in_clean_scope(const GitDirectory& directory, const Path& work_tree) {
  const Path path = work_tree.lexically_relative(directory.work_tree);
  return !path.empty() && path.get_first_name() != ".." && path.get_first_name() != ".git";
}

}  // namespace

std::vector<GitDirectory> list_other_worktrees(const GitDirectory& directory) {
  std::vector<GitDirectory> worktrees;
  for (const Path& git_dir : list_worktree_directories(directory)) {
    const std::optional<Path> work_tree = find_other_work_tree(directory, git_dir);
    if (auto worktree = work_tree ? try_open_worktree(*work_tree, git_dir) : std::nullopt) {
      worktrees.push_back(std::move(*worktree));
    }
  }
  return worktrees;
}

bool has_external_worktree(const GitDirectory& directory) {
  return std::ranges::any_of(list_worktree_directories(directory), [&](const Path& git_dir) {
    const std::optional<Path> work_tree = find_other_work_tree(directory, git_dir);
    try {
      return work_tree && !is_in_clean_scope(directory, *work_tree) &&
             try_open_worktree(*work_tree, git_dir);
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::invalid_input) {
        throw;
      }
      return true;
    }
  });
}

}  // namespace weir::client
