#include "client/commands/virtual_clone.h"

#include "client/commands/after_checkout.h"
#include "client/commands/clone_builder.h"
#include "client/commands/workspace_lock.h"
#include "client/store/staged_file.h"
#include "client/virtual/git_settings.h"
#include "client/virtual/mount_client.h"
#include "client/virtual/state/layout.h"
#include "client/virtual/tree/local_files.h"
#include "client/virtual/virtual_working_tree.h"
#include "platform/file_system.h"
#include "util/text.h"

namespace weir::client {
namespace {

void check_out_first_commit(const Path& work_tree, const CloneOptions& options, Progress& progress,
                            CloneResult& result) {
  LocalRepository repository(GitDirectory::open(work_tree));
  ObjectFetcher fetcher(repository, progress);
  const WorkspaceLock lock(repository, fetcher);
  if (const Head head = repository.read_head(); head.commit) {
    result.checkout.new_head = head;
  } else if (const Head& target = result.checkout.new_head; target.commit) {
    result.checkout =
        VirtualWorkingTree(repository, fetcher).check_out({target}, {options.selection});
    result.statistics += fetcher.get_remote_statistics();
  }
}

// The destination may be a dead mount, whose path cannot be resolved.
std::optional<VirtualWorkspace> find_destination_workspace(const Path& destination) {
  const Path path = (absolute(destination) / "").lexically_normal().parent_path();
  const std::optional<VirtualWorkspace> workspace = VirtualWorkspace::find(path);
  return workspace != VirtualWorkspace::find(path.parent_path()) ? workspace : std::nullopt;
}

// For an unmounted workspace. One of its local files is the mount's .git.
bool holds_saved_files(const VirtualWorkspace& workspace) {
  const VirtualStatePaths paths(workspace.get_inner_git_directory());
  return exists(paths.unmounted_writes) ||
         list_directory(paths.root / kLocalFileDirectoryName).size() > 1;
}

}  // namespace

void mount_new_clone(const Path& work_tree, const CloneOptions& options, Progress& progress,
                     CloneResult& result) {
  configure_git_for_mount({work_tree, work_tree / ".git", work_tree / ".git"},
                          options.output_directories);
  const VirtualWorkspace workspace = create_virtual_workspace(work_tree);
  try {
    mount_workspace(workspace);
    check_out_first_commit(work_tree, options, progress, result);
  } catch (const std::exception&) {
    unmount_workspace(workspace, /*is_forced=*/true);
    if (holds_saved_files(workspace)) {
      progress.warn(fmt::format(
          "keeping {}, because files were saved in it during the clone; 'weir mount' shows them",
          quote_text(work_tree.string())));
    } else {
      remove_tree(workspace.get_inner_git_directory());
      std::filesystem::remove(work_tree / ".git");
    }
    throw;
  }
}

std::optional<CloneResult> resume_virtual_clone(const CloneOptions& options, Progress& progress) {
  const std::optional<VirtualWorkspace> workspace = find_destination_workspace(options.destination);
  if (!workspace || !holds_unfinished_clone(workspace->find_git_directory(), options)) {
    return std::nullopt;
  }
  mount_workspace(*workspace);
  const Config user_config = Config::load_global();
  CloneBuilder builder(options, user_config, progress);
  builder.populate(workspace->work_tree, WorkTreeKind::destination);
  CloneResult result = builder.get_result();
  check_out_first_commit(workspace->work_tree, options, progress, result);
  finish_clone(LocalRepository(GitDirectory::open(workspace->work_tree)),
               options.recurses_submodules, progress);
  return result;
}

}  // namespace weir::client
