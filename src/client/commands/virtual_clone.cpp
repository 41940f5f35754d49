#include "client/commands/virtual_clone.h"

#include "client/commands/workspace_lock.h"
#include "client/virtual/git_settings.h"
#include "client/virtual/mount_client.h"
#include "client/virtual/virtual_working_tree.h"
#include "git/filter.h"
#include "util/text.h"

namespace weir::client {

void check_virtual_clone(const CloneOptions& options) {
  const git::ObjectFilter filter =
      options.filter.empty() ? git::ObjectFilter() : git::ObjectFilter::parse(options.filter);
  if (filter.tree_depth_limit || !filter.keeps_type(git::ObjectType::tree)) {
    throw Error(ErrorCode::invalid_input, "filter {} leaves out trees, which --virtual needs",
                quote_text(options.filter));
  }
  check_fuse_available();
}

void mount_new_clone(const Path& work_tree, const CloneOptions& options, Progress& progress,
                     CloneResult& result) {
  configure_git_for_mount({work_tree, work_tree / ".git", work_tree / ".git"},
                          options.output_directories);
  const VirtualWorkspace workspace = create_virtual_workspace(work_tree);
  try {
    mount_workspace(workspace);
    if (const Head& head = result.checkout.new_head; head.commit) {
      LocalRepository repository(GitDirectory::open(work_tree));
      ObjectFetcher fetcher(repository, progress);
      const WorkspaceLock lock(repository, fetcher);
      result.checkout =
          VirtualWorkingTree(repository, fetcher).check_out({head}, {options.selection});
      result.statistics += fetcher.get_remote_statistics();
    }
  } catch (const std::exception&) {
    unmount_workspace(workspace, /*is_forced=*/true);
    std::filesystem::remove_all(workspace.get_inner_git_directory());
    std::filesystem::remove(work_tree / ".git");
    throw;
  }
}

}  // namespace weir::client
