#include "client/virtual/submodule_links.h"

#include "client/location/virtual_workspace.h"
#include "client/store/config.h"
#include "client/store/git_command.h"
#include "client/submodules/submodule_pairing.h"
#include "util/text.h"

namespace weir::client {
namespace {

void collect_repositories(const Path& git_dir, std::vector<Path>& repositories) {
  for (const Path& path : list_module_repositories(git_dir / "modules")) {
    repositories.push_back(path);
    collect_repositories(path, repositories);
  }
}

void repair_links(const Path& work_tree, const std::string& git_directory_name,
                  const Path& repository) {
  GitCommand command{{"config", "--null", "--file", repository / "config", "core.worktree"}};
  const Bytes output = try_run_git(Path("/"), command).output;
  const Path old_value = output.substr(0, output.find('\0'));
  const Path parent = work_tree.parent_path();
  const Path old_path = (repository / old_value).lexically_normal().lexically_relative(parent);
  if (old_value.empty() || old_value.is_absolute() || old_path.get_first_name() == "..") {
    return;  // Git has not written it.
  }
  const Path submodule = work_tree / old_path.lexically_relative(old_path.get_first_name());
  if (submodule != parent / old_path) {
    command.arguments.push_back(submodule.lexically_relative(repository));
    run_git(Path("/"), command);
    sync_config({.git_dir = repository, .common_dir = repository});
  }
  const Path git_file = submodule / ".git";
  // A mount of release 0.2.0 has no parent link.
  if (std::filesystem::is_symlink(work_tree / get_parent_link_name(git_directory_name)) &&
      is_regular_file(git_file)) {
    if (const auto content = route_through_parent_link(read_file(git_file), git_directory_name)) {
      write_file_atomically(git_file, *content);
    }
  }
}

}  // namespace

void repair_submodule_links(const Path& work_tree, const Path& git_dir) {
  try {
    std::vector<Path> repositories;
    collect_repositories(git_dir, repositories);
    for (const Path& repository : repositories) {
      repair_links(work_tree, git_dir.filename(), repository);
    }
  } catch (const std::runtime_error& error) {
    fmt::print(stderr, "weir: warning: cannot update the paths of the submodules: {}\n",
               escape_lines(error.what()));
  }
}

}  // namespace weir::client
