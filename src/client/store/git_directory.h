#pragma once

#include <memory>

#include "git/object_id.h"
#include "platform/file.h"

namespace weir::client {

// The locations and the object format of a local repository, as the installed Git reports them.
// All paths are absolute. Copies share the descriptors.
struct GitDirectory {
  Path work_tree;
  Path git_dir;     // HEAD, index and info/sparse-checkout. Each linked worktree has its own.
  Path common_dir;  // Objects, refs and config. Equal to `git_dir` in the main worktree.
  git::HashAlgorithm algorithm = git::HashAlgorithm::sha1;
  // The directories that Git reported, for check_not_moved(). The second is set only for a linked
  // worktree, which moves by itself.
  std::shared_ptr<const File> opened_common_dir;
  std::shared_ptr<const File> opened_work_tree;
  // Whether GIT_INDEX_FILE applies. In a hook it names the index of the hook's repository, and not
  // that of a submodule or a new clone.
  bool uses_index_variable = false;
  // For each Git command here. In a submodule, they pass and bind the workspace's WEIR_TOKEN.
  std::vector<std::string> global_options;
  std::vector<std::string> added_environment;

  // Runs `git init` in `work_tree`, which is created if needed, and points HEAD to the unborn ref
  // `head_ref`. Throws conflict if .git exists. Nothing in it depends on its own location, so the
  // directory may be renamed and opened again.
  static GitDirectory create(const Path& work_tree, git::HashAlgorithm algorithm,
                             std::string_view head_ref);

  // Opens the repository that Git would use in `start_directory`, so GIT_DIR, core.worktree and
  // safe.directory apply. Throws not_found if there is no working tree, permission_denied if Git
  // does not trust its owner, and invalid_input for any other refusal of Git's.
  static GitDirectory discover(const Path& start_directory);

  // Opens the repository whose root is `work_tree`, whatever the environment names. Throws as
  // discover() does.
  static GitDirectory open(const Path& work_tree);

  // Opens the Git directory `git_dir`, which Git itself has found and trusted. `work_tree` is
  // empty.
  static GitDirectory open_without_work_tree(const Path& git_dir);

  // Throws conflict if the paths no longer lead to the repository that was opened. A command may
  // wait for minutes, and another workspace may have them by then. So each Git process, each lock
  // and each replacement of a locked file checks this first.
  void check_not_moved() const;

  Path get_objects_directory() const { return common_dir / "objects"; }
  // Weir's own files, shared by all worktrees. It is created on demand.
  Path get_weir_directory() const { return common_dir / "weir"; }
};

}  // namespace weir::client
