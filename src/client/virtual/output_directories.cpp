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
  // The second pattern applies if a negated one, such as "!*/", matches the directory.
  const std::string line = fmt::format("\n/{0}\n/{0}/**\n", path.native());
  if (rules.find(line) == Bytes::npos) {
    create_directories_durably(file.parent_path());
    write_file_atomically(file, rules + line);
  }
}

bool is_submodule(const GitDirectory& directory, const Path& path) {
  return try_run_git(directory, {{"ls-tree", "HEAD", "--", path}}).output.starts_with("160000");
}

// Whether a .gitignore above `path` has a negated pattern for files that it does not name in full.
bool has_negated_file_pattern(const Path& work_tree, Path path) {
  const auto matches_files = [](std::string_view line) {
    return line.starts_with('!') && !line.ends_with('/') &&
           (line.find('/') == line.npos || line.find_first_of("*?[") != line.npos);
  };
  while (!path.empty()) {
    path = path.parent_path();
    std::error_code error;
    const Path file = work_tree / path / ".gitignore";
    const Bytes rules = is_regular_file(symlink_status(file, error)) ? read_file(file) : "";
    if (std::ranges::any_of(split_trimmed_lines(rules), matches_files)) {
      return true;
    }
  }
  return false;
}

// A negated pattern in a .gitignore outranks info/exclude, and only a deeper file outranks that.
void override_negated_patterns(const GitDirectory& directory, const Path& path) {
  const Path output_directory = directory.work_tree / path;
  const Path file = output_directory / ".gitignore";
  std::error_code error;
  if (canonical(output_directory, error) != output_directory ||
      !is_directory(output_directory, error) || exists(symlink_status(file, error)) ||
      exists(symlink_status(output_directory / ".git", error))) {
    return;
  }
  constexpr int kNotIgnoredExitCode = 1;
  const GitCommand command{
      .arguments = {"check-ignore", "--quiet", "--no-index", "--", "./" + path.native()}};
  if (try_run_git(directory, command).exit_code == kNotIgnoredExitCode &&
      has_negated_file_pattern(directory.work_tree, path) && !is_submodule(directory, path)) {
    write_file_atomically(file, "*\n");
  }
}

// A submodule has rules of its own, which `git clean` in it follows. Returns the innermost
// repository that contains `path`.
GitDirectory exclude_in_submodules(const GitDirectory& directory, const Path& path) {
  std::optional<GitDirectory> innermost;
  for (Path parent = path.parent_path(); !parent.empty(); parent = parent.parent_path()) {
    std::error_code error;
    if (const Path root = directory.work_tree / parent;
        exists(root / ".git", error) && canonical(root) == root) {
      const GitDirectory submodule = GitDirectory::open(root);
      exclude_path(submodule, path.lexically_relative(parent));
      innermost = innermost.value_or(submodule);
    }
  }
  return innermost.value_or(directory);
}

bool is_empty_submodule(const GitDirectory& directory, const Path& path) {
  return is_empty(directory.work_tree / path) && is_submodule(directory, path);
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
    const GitDirectory owner = exclude_in_submodules(repository.get_directory(), path);
    create_directories_below(repository.get_directory(), path);
    override_negated_patterns(
        owner, (repository.get_directory().work_tree / path).lexically_relative(owner.work_tree));
  }
}

}  // namespace weir::client
