#include "client/store/git_directory.h"

#include <absl/strings/str_split.h>

#include "client/store/git_command.h"
#include "git/ref_name.h"
#include "platform/environment.h"
#include "platform/file_status.h"
#include "platform/file_system.h"
#include "platform/permissions.h"
#include "util/error.h"
#include "util/text.h"

namespace weir::client {
namespace {

// The variables that select a repository. A name without a value removes the variable.
std::vector<std::string> list_location_variables() {
  return {"GIT_DIR", "GIT_WORK_TREE", "GIT_COMMON_DIR"};
}

[[noreturn]] void throw_refusal(const Path& start_directory, const GitResult& result) {
  const auto mentions = [&](std::string_view text) {
    return result.error_output.find(text) != Bytes::npos;
  };
  if (mentions("not a git repository") || mentions("must be run in a work tree")) {
    throw Error(ErrorCode::not_found, "no working tree of a Git repository is at or above {}",
                quote_text(start_directory.string()));
  }
  throw Error(mentions("safe.directory") ? ErrorCode::permission_denied : ErrorCode::invalid_input,
              "Git cannot open the repository at {}: {}", quote_text(start_directory.string()),
              result.describe_errors());
}

std::shared_ptr<const File> open_directory(const Path& path) {
  return std::make_shared<File>(open_directory_reference(path));
}

// Both are read now, since overlayfs may give an unmoved directory another inode number.
void check_same_directory(const File* opened, const Path& path) {
  if (opened != nullptr && !is_file_at(*opened, path)) {
    throw Error(ErrorCode::conflict,
                "{} was moved or deleted during the command; run it again at the workspace's "
                "present path",
                quote_text(opened->get_path().string()));
  }
}

GitDirectory query_directory(const Path& start_directory, std::vector<std::string> environment,
                             bool has_work_tree) {
  GitCommand command{.arguments = {"rev-parse", "--path-format=absolute", "--show-object-format",
                                   "--git-dir", "--git-common-dir"},
                     .added_environment = std::move(environment)};
  command.added_environment.emplace_back("LC_ALL=C");
  if (has_work_tree) {
    command.arguments.emplace_back("--show-toplevel");
  }
  const GitResult result = try_run_git(start_directory, command);
  if (result.exit_code != 0) {
    throw_refusal(start_directory, result);
  }
  const std::vector<std::string> lines = absl::StrSplit(result.output, '\n', absl::SkipEmpty());
  if (lines.size() != (has_work_tree ? 4U : 3U)) {
    throw Error(ErrorCode::invalid_input,
                "weir needs Git 2.31 or later, and no line feed in the path {}",
                quote_text(start_directory.string()));
  }
  return {.work_tree = has_work_tree ? lines[3] : "",
          .git_dir = lines[1],
          .common_dir = lines[2],
          .algorithm = git::parse_hash_algorithm(lines[0]),
          .opened_common_dir = open_directory(lines[2]),
          .opened_work_tree =
              has_work_tree && lines[1] != lines[2] ? open_directory(lines[3]) : nullptr};
}

// Git skips a .git that is damaged, and takes the repository around it. In a copy it follows
// core.worktree to the original's files. `found` is what Git has found from `start_directory`.
void check_nearest_workspace_found(const Path& start_directory, const GitDirectory& found) {
  std::error_code error;
  const auto has_git_entry = [&](const Path& path) {
    return try_get_entry_type(path / ".git") != FileType::absent;
  };
  Path directory = weakly_canonical(start_directory, error);
  while (!has_git_entry(directory) && directory.has_relative_path()) {
    directory = directory.parent_path();
  }
  if (!has_git_entry(directory)) {
    return;
  }
  const Path nearest = directory / ".git";
  if (!is_regular_file(nearest, error) && !equivalent(nearest, found.git_dir, error)) {
    throw Error(ErrorCode::corruption,
                "{} is no valid repository, so Git would use {}; repair or delete the first",
                quote_text(nearest.string()), quote_text(found.git_dir.string()));
  }
  if (!find_environment_variable("GIT_WORK_TREE") && has_git_entry(found.work_tree) &&
      !equivalent(directory, found.work_tree, error)) {
    throw Error(ErrorCode::conflict,
                "core.worktree leads from {} to the files of the workspace {}, as in a copy of it; "
                "run the command there, or clone again",
                quote_text(directory.string()), quote_text(found.work_tree.string()));
  }
}

// The .git file of a copied worktree names the original's HEAD and index. A worktree that was only
// moved has left nothing at its recorded path.
void check_not_copied_worktree(const GitDirectory& directory) {
  const Bytes content = read_file_if_exists(directory.git_dir / "gitdir").value_or("");
  const Path recorded = directory.git_dir / content.substr(0, content.find('\n'));
  std::error_code error;
  if (is_regular_file(recorded, error) &&
      !equivalent(recorded.parent_path(), directory.work_tree, error)) {
    throw Error(ErrorCode::conflict,
                "{} uses the HEAD and the index of the worktree {}, as a copy of it does; create "
                "its own with 'git worktree add'",
                quote_text(directory.work_tree.string()),
                quote_text(recorded.parent_path().lexically_normal().string()));
  }
}

}  // namespace

GitDirectory GitDirectory::create(const Path& work_tree, git::HashAlgorithm algorithm,
                                  std::string_view head_ref) {
  git::check_ref_name(head_ref);
  const Path root = weakly_canonical(absolute(work_tree));
  const Path git_dir = root / ".git";
  if (std::filesystem::exists(git_dir)) {
    throw Error(ErrorCode::conflict, "{} already exists", quote_text(git_dir.string()));
  }
  create_directories_durably(root);
  GitCommand command{.arguments = {"-c", "core.preferSymlinkRefs=false", "init", "--quiet",
                                   fmt::format("--object-format={}", to_string(algorithm))},
                     .added_environment = list_location_variables()};
  command.added_environment.emplace_back("GIT_DEFAULT_REF_FORMAT=files");
  try {
    run_git(root, command);
  } catch (const Error& error) {
    const bool is_disk_full = std::filesystem::space(root).available < kMebibyte;
    throw Error(is_disk_full ? ErrorCode::io_failure : error.get_code(), "{}", error.what());
  }
  // Git syncs none of this.
  sync_file(git_dir / "config");
  sync_directory(git_dir / "objects");
  sync_directory(git_dir / "refs");
  const Permissions permissions =
      get_file_status(File::open(git_dir / "HEAD", OpenMode::read)).permissions;
  write_file_atomically(git_dir / "HEAD", fmt::format("ref: {}\n", head_ref));
  set_permissions(git_dir / "HEAD", permissions);
  sync_directory(root);
  return {.work_tree = root, .git_dir = git_dir, .common_dir = git_dir, .algorithm = algorithm};
}

GitDirectory GitDirectory::discover(const Path& start_directory) {
  GitDirectory directory = query_directory(absolute(start_directory), {}, true);
  directory.uses_index_variable = true;
  if (!find_environment_variable("GIT_DIR")) {
    check_nearest_workspace_found(absolute(start_directory), directory);
    if (directory.git_dir != directory.common_dir) {
      check_not_copied_worktree(directory);
    }
  }
  return directory;
}

GitDirectory GitDirectory::open(const Path& work_tree) {
  if (!exists(work_tree / ".git")) {
    throw Error(ErrorCode::not_found, "{} is not a Git repository", quote_text(work_tree.string()));
  }
  std::vector<std::string> environment = list_location_variables();
  environment.push_back("GIT_CEILING_DIRECTORIES=" + canonical(work_tree).parent_path().string());
  return query_directory(work_tree, std::move(environment), true);
}

GitDirectory GitDirectory::open_without_work_tree(const Path& git_dir) {
  return query_directory(".", {"GIT_DIR=" + git_dir.string()}, false);
}

void GitDirectory::check_not_moved() const {
  check_same_directory(opened_common_dir.get(), common_dir);
  check_same_directory(opened_work_tree.get(), work_tree);
}

}  // namespace weir::client
