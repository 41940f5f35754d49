#include "client/virtual/output_directories.h"

#include <algorithm>

#include "client/store/git_command.h"
#include "client/store/paths.h"
#include "git/object_check.h"
#include "git/tree.h"
#include "util/text.h"

namespace weir::client {
namespace {

Path parse_output_directory(const std::string& text) {
  Path path = strip_trailing_slash(text);
  if (path.empty() || text.find_first_of("\n*?[\\") != std::string::npos ||
      !std::all_of(path.begin(), path.end(), [](const Path& name) {
        return git::is_safe_entry_name(name.native(), git::kModeTree);
      })) {
    throw Error(ErrorCode::invalid_input, "{}: {} is not a plain path below the workspace's root",
                kOutputDirectoryKey, quote_text(text));
  }
  return path;
}

void exclude_path(const GitDirectory& directory, const Path& path) {
  const Path file = directory.common_dir / "info/exclude";
  const Bytes rules = read_file_if_exists(file).value_or("");
  const std::string line = fmt::format("\n/{}\n", path.native());
  if (rules.find(line) == Bytes::npos) {
    create_directories_durably(file.parent_path());
    write_file_atomically(file, rules + line);
  }
}

// A submodule has rules of its own, which `git clean` in it follows.
void exclude_in_submodules(const Path& work_tree, const Path& path) {
  for (Path parent = path.parent_path(); !parent.empty(); parent = parent.parent_path()) {
    std::error_code error;
    if (const Path root = work_tree / parent;
        exists(root / ".git", error) && canonical(root) == root) {
      exclude_path(GitDirectory::open(root), path.lexically_relative(parent));
    }
  }
}

bool is_empty_submodule(const GitDirectory& directory, const Path& path) {
  return is_empty(directory.work_tree / path) &&
         try_run_git(directory, {{"ls-tree", "HEAD", "--", path}}).output.starts_with("160000");
}

// It stops at a file, at a symbolic link, which could lead out of the working tree, and at an empty
// submodule, into which Git could not clone afterwards.
void create_directories_below(const GitDirectory& directory, const Path& path) {
  Path parent;
  for (const Path& name : path) {
    const Path child = directory.work_tree / parent / name;
    if (!exists(symlink_status(child)) &&
        (parent.empty() || !is_empty_submodule(directory, parent))) {
      std::error_code taken;
      create_directory(child, taken);
    }
    parent /= name;
    if (!is_directory(symlink_status(child))) {
      return;
    }
  }
}

}  // namespace

std::vector<Path> list_output_directories(const Config& config) {
  std::vector<Path> paths;
  std::ranges::transform(config.get_all(kOutputDirectoryKey), std::back_inserter(paths),
                         parse_output_directory);
  return paths;
}

void create_output_directories(const LocalRepository& repository) {
  for (const Path& path : list_output_directories(repository.get_config())) {
    exclude_path(repository.get_directory(), path);
    exclude_in_submodules(repository.get_directory().work_tree, path);
    create_directories_below(repository.get_directory(), path);
  }
}

}  // namespace weir::client
