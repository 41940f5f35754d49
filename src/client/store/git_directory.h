#pragma once

#include "git/object_id.h"
#include "util/file.h"

namespace weir::client {

// The locations and the object format of a local repository that has a working tree.
// All paths are absolute. It holds no open files, so it is a plain value.
struct GitDirectory {
  Path work_tree;
  Path git_dir;     // HEAD, index and info/sparse-checkout. Each linked worktree has its own.
  Path common_dir;  // Objects, refs and config. Equal to `git_dir` in the main worktree.
  git::HashAlgorithm algorithm = git::HashAlgorithm::sha1;

  // Creates `work_tree`/.git, and `work_tree` itself if needed, with HEAD pointing to the unborn
  // ref `head_ref`. Throws conflict if .git exists. Nothing in it depends on its own location, so
  // the directory may be renamed and opened again.
  static GitDirectory create(const Path& work_tree, git::HashAlgorithm algorithm,
                             std::string_view head_ref);

  // Opens `work_tree`/.git, a directory or a "gitdir:" file. Throws not_found if it is absent, and
  // invalid_input, naming the cause, for reftable or an unknown format version or extension.
  // Like Git, throws permission_denied for another user's repository unless safe.directory lists
  // it.
  static GitDirectory open(const Path& work_tree);

  // Opens the Git directory `git_dir`, which Git itself has found and trusted. `work_tree` is
  // empty.
  static GitDirectory open_without_work_tree(const Path& git_dir);

  // Opens the nearest repository at or above `start_directory`. Throws as open() does.
  static GitDirectory discover(const Path& start_directory);

  Path get_objects_directory() const { return common_dir / "objects"; }
  // Weir's own files, shared by all worktrees. It is created on demand.
  Path get_weir_directory() const { return common_dir / "weir"; }
};

}  // namespace weir::client
