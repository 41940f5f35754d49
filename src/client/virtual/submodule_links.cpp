#include "client/virtual/submodule_links.h"

#include "client/location/virtual_workspace.h"
#include "client/store/config.h"
#include "client/store/git_command.h"
#include "client/store/staged_file.h"
#include "util/text.h"

namespace weir::client {
namespace {

// The name of a submodule may have slashes.
void collect_repositories(const Path& directory, std::vector<Path>& repositories) {
  for (const Path& path : list_directory(directory)) {
    if (is_regular_file(path / "HEAD")) {
      repositories.push_back(path);
      collect_repositories(path / "modules", repositories);
    } else if (is_directory(symlink_status(path))) {
      collect_repositories(path, repositories);
    }
  }
}

std::string format_git_file(const Path& repository, const Path& submodule) {
  return fmt::format("gitdir: {}\n", repository.lexically_relative(submodule).native());
}

void repair_links(const Path& work_tree, const Path& parent_link, const Path& repository) {
  GitCommand command{{"config", "--null", "--file", repository / "config", "core.worktree"}};
  const Bytes output = try_run_git(Path("/"), command).output;
  const Path old_value = output.substr(0, output.find('\0'));
  const Path parent = work_tree.parent_path();
  const Path old_path = (repository / old_value).lexically_normal().lexically_relative(parent);
  if (old_value.empty() || old_value.is_absolute() || *old_path.begin() == "..") {
    return;  // Git has not written it.
  }
  const Path submodule = work_tree / old_path.lexically_relative(*old_path.begin());
  if (submodule != parent / old_path) {
    command.arguments.push_back(submodule.lexically_relative(repository));
    run_git(Path("/"), command);
    sync_config({.git_dir = repository, .common_dir = repository});
  }
  const Path git_file = submodule / ".git";
  // A mount of release 0.2.0 has no parent link.
  if (is_symlink(parent_link) && is_regular_file(git_file) &&
      read_file(git_file) == format_git_file(repository, submodule)) {
    write_file_atomically(
        git_file, format_git_file(parent_link / repository.lexically_relative(parent), submodule));
  }
}

}  // namespace

void repair_submodule_links(const Path& work_tree, const Path& git_dir) {
  try {
    std::vector<Path> repositories;
    collect_repositories(git_dir / "modules", repositories);
    for (const Path& repository : repositories) {
      repair_links(work_tree, work_tree / get_parent_link_name(git_dir.filename().native()),
                   repository);
    }
  } catch (const std::runtime_error& error) {
    fmt::print(stderr, "weir: warning: cannot update the paths of the submodules: {}\n",
               escape_lines(error.what()));
  }
}

}  // namespace weir::client
