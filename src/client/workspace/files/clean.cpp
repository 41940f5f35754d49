#include "client/workspace/files/clean.h"

#include <absl/strings/str_split.h>

#include <set>

#include "client/location/nested_mounts.h"
#include "client/location/virtual_workspace.h"
#include "client/store/paths.h"
#include "client/store/staged_file.h"
#include "client/workspace/index/encoded_index.h"
#include "platform/directory.h"
#include "platform/file_status.h"
#include "platform/file_system.h"
#include "platform/permissions.h"
#include "util/error.h"
#include "util/path_text.h"
#include "util/text.h"

namespace weir::client {
namespace {

namespace fs = std::filesystem;

// Bounds the command line, and Git's matching of each file against each path.
constexpr size_t kMaxScopePathCount = 1000;

std::vector<std::string> select_cleaned_paths(const GitDirectory& directory, CleanMode mode,
                                              const std::vector<std::string>& paths) {
  return mode == CleanMode::ignored_too
             ? paths
             : select_unignored_paths(directory, paths, SpecialFileAction::remove);
}

// Git would delete the files in the mount, with its edits, and then fail at its mount point.
void check_no_mount_cleaned(const GitDirectory& directory, const CleanScope& scope) {
  const NestedMounts mounts(directory.work_tree);
  if (mounts.get_paths().empty()) {
    return;
  }
  const std::vector<std::string> untracked_paths = list_untracked_paths(directory, scope);
  for (const std::string& path : mounts.get_paths()) {
    const auto contains_mount = [&](const std::string& untracked_path) {
      return untracked_path.ends_with('/') && (path + '/').starts_with(untracked_path);
    };
    if (std::ranges::any_of(untracked_paths, contains_mount) &&
        (scope.mode == CleanMode::ignored_too ||
         !omit_ignored_paths(directory, {&path, 1}).empty())) {
      mounts.check_none_at_or_below(path);
    }
  }
}

// Git spares only the name .git, and would delete the repository, or the objects that it links to,
// under any other.
void check_repository_not_cleaned(const GitDirectory& directory) {
  for (const Path& target : {directory.common_dir, directory.common_dir / "objects"}) {
    const Path path = fs::relative(target, directory.work_tree);
    if (!path.empty() && path.get_first_name() != ".." && path.get_first_name() != ".git") {
      throw Error(ErrorCode::conflict,
                  "cannot remove the untracked files, because the Git directory {} is among them; "
                  "move it out of the working tree",
                  quote_text(path.string()));
    }
  }
}

// Git removes an untracked repository whole, with any of `scope.ignored_directories` in it. Without
// its .git, which the clean would remove too, it is a plain directory.
void unlink_repositories_above_ignored_directories(const GitDirectory& directory,
                                                   const CleanScope& scope) {
  if (scope.mode == CleanMode::ignored_too) {
    return;
  }
  std::vector<std::string> roots;
  for (const Path& ignored_directory : scope.ignored_directories) {
    for (Path path = ignored_directory.parent_path(); !path.empty(); path = path.parent_path()) {
      const auto is_above_path = [&](const Path& other) {
        return (path.string() + '/').starts_with(other.string() + '/');
      };
      if (try_get_entry_type(directory.work_tree / path / ".git") != FileType::absent &&
          std::ranges::none_of(scope.ignored_directories, is_above_path)) {
        roots.push_back(path.string());
      }
    }
  }
  if (roots.empty()) {
    return;
  }
  const std::vector<std::string> untracked_paths = list_untracked_paths(directory, scope);
  const Directory work_tree = Directory::open_root(directory.work_tree);
  for (const std::string& root : roots) {
    const auto contains_root = [&](const std::string& untracked_path) {
      return untracked_path.ends_with('/') && (root + '/').starts_with(untracked_path);
    };
    if (std::ranges::none_of(untracked_paths, contains_root)) {
      continue;
    }
    if (const std::optional<Directory> repository = work_tree.open_below(root + '/');
        repository && !omit_ignored_paths(directory, {&root, 1}).empty()) {
      repository->remove_recursively(".git");
    }
  }
}

// Runs `git clean` once, and syncs its removals if `scope` asks for that.
GitResult run_clean_pass(const GitDirectory& directory, const CleanScope& scope) {
  std::vector<std::string> arguments = {"clean", "-d", "--force", "--force"};
  if (scope.mode == CleanMode::ignored_too) {
    arguments.emplace_back("-x");
  }
  GitCommand command = create_scoped_command(directory, arguments, scope);
  command.added_environment.emplace_back("LC_ALL=C");
  GitResult result = try_run_git(directory, command);
  if (!scope.syncs_removals) {
    return result;
  }
  constexpr std::string_view kRemovalPrefix = "Removing ";
  std::set<std::string> prefixes;
  for (const absl::string_view piece : absl::StrSplit(result.output, '\n')) {
    if (const std::string_view line(piece.data(), piece.size()); line.starts_with(kRemovalPrefix)) {
      const std::string path = unquote_c_string(line.substr(kRemovalPrefix.size()));
      prefixes.emplace(get_parent_prefix(strip_trailing_slash(path)));
    }
  }
  Directory::open_root(directory.work_tree)
      .sync_below(std::vector<std::string_view>(prefixes.begin(), prefixes.end()));
  return result;
}

void run_git_clean(const GitDirectory& directory, const CleanScope& scope) {
  check_repository_not_cleaned(directory);
  check_no_mount_cleaned(directory, scope);
  unlink_repositories_above_ignored_directories(directory, scope);
  GitResult result = run_clean_pass(directory, scope);
  // Removing an untracked .gitignore exposes the files that it hid.
  constexpr int kMaxPassCount = 8;
  for (int pass = 1; pass < kMaxPassCount; ++pass) {
    const std::vector<std::string> remaining = list_untracked_paths(directory, scope);
    // That list omits empty directories.
    if (remaining.empty() && result.output.find(".gitignore") == Bytes::npos) {
      return;
    }
    check_no_mount_cleaned(directory, scope);
    unlink_repositories_above_ignored_directories(directory, scope);
    for (const std::string& path : remaining) {
      make_directories_writable(directory.work_tree /
                                path.substr(0, path.find_last_not_of('/') + 1));
    }
    result = run_clean_pass(directory, scope);
  }
  throw Error(ErrorCode::io_failure, "cannot remove the untracked files: {}",
              escape_lines(result.error_output));
}

// Git leaves the empty directories outside the cone, since the index has entries below them.
void remove_empty_sparse_directories(const Path& work_tree, const git::SparseProfile& cone,
                                     const std::string& path) {
  const git::Coverage coverage = cone.get_coverage(path);
  if (coverage == git::Coverage::full) {
    return;
  }
  for (const Path& entry : list_directory(work_tree / path)) {
    if (get_entry_type(entry) == FileType::directory && entry.filename() != ".git") {
      remove_empty_sparse_directories(work_tree, cone, join_path(path, entry.filename().string()));
    }
  }
  if (coverage == git::Coverage::none && try_remove_empty_directory(work_tree / path)) {
    sync_directory((work_tree / path).parent_path());
  }
}

// Git enters a directory of HEAD that is not wholly in the cone, but leaves the directory itself,
// and its pipes, sockets and `.git`. This removes them at or below `path`, and returns whether it
// has removed a `.git`, which may have hidden files from Git.
bool remove_sparse_leftovers(const GitDirectory& directory, const git::SparseProfile& cone,
                             const CleanScope& scope, const std::string& path) {
  const git::Coverage coverage = cone.get_coverage(path);
  const auto is_tree_of_head = [&] {
    return try_run_git(directory, {{"--literal-pathspecs", "ls-tree", "HEAD", "--", path}})
        .output.starts_with("040000 ");
  };
  if (coverage == git::Coverage::full ||
      (scope.mode != CleanMode::ignored_too &&
       std::ranges::count(scope.ignored_directories, Path(path)) > 0) ||
      (!path.empty() && !is_tree_of_head()) ||
      std::ranges::count(NestedMounts(directory.work_tree).get_paths(), path) > 0) {
    return false;
  }
  bool has_removed_repository = false;
  std::vector<std::string> special_paths;
  for (const Path& entry : list_directory(directory.work_tree / path)) {
    const std::string child = join_path(path, entry.filename().string());
    if (const FileType type = get_entry_type(entry);
        entry.filename() == ".git" ? !path.empty() : type == FileType::other) {
      special_paths.push_back(child);
    } else if (type == FileType::directory && child != ".git") {
      has_removed_repository |= remove_sparse_leftovers(directory, cone, scope, child);
    }
  }
  if (scope.mode != CleanMode::ignored_too) {
    special_paths = omit_ignored_paths(directory, special_paths, /*reads_index=*/true);
  }
  for (const std::string& child : special_paths) {
    if (const auto parent =
            Directory::open_root(directory.work_tree).open_below(get_parent_prefix(child))) {
      parent->remove_recursively(get_base_name(child).data());
      parent->sync();
      has_removed_repository |= get_base_name(child) == ".git";
    }
  }
  if (coverage == git::Coverage::none && try_remove_empty_directory(directory.work_tree / path)) {
    sync_directory((directory.work_tree / path).parent_path());
  }
  return has_removed_repository;
}

void clean_scope(const GitDirectory& directory, const git::SparseProfile& cone,
                 const CleanScope& scope) {
  constexpr int kMaxPassCount = 8;
  run_git_clean(directory, scope);
  for (int pass = 0; pass < kMaxPassCount && remove_sparse_leftovers(directory, cone, scope, "");
       ++pass) {
    run_git_clean(directory, scope);
  }
  if (scope.mode == CleanMode::ignored_too) {
    remove_empty_sparse_directories(directory.work_tree, cone, "");
  }
}

bool is_in_cone(const Path& work_tree, const git::SparseProfile& cone, const std::string& path) {
  return get_entry_type(work_tree / path) == FileType::directory
             ? cone.get_coverage(path) == git::Coverage::full
             : cone.includes_file(path);
}

// `git clean` leaves the pipes, sockets and entries named .git in each directory that stays. This
// removes those at or below `paths`, which hold no tracked file. Git also skips a directory that it
// cannot read, so this makes that readable and cleans `scope` again.
void remove_special_files(const GitDirectory& directory, const git::SparseProfile& cone,
                          const CleanScope& scope, std::vector<std::string> paths) {
  const Directory root = Directory::open_root(directory.work_tree);
  const auto is_excluded = [&](const std::string& path) {
    return std::ranges::count(scope.ignored_directories, Path(path)) > 0 ||
           is_outer_git_directory_name(get_base_name(path));
  };
  while (!paths.empty()) {
    std::erase_if(paths, [&](const std::string& path) {
      return !root.get_status_below(path) || !is_in_cone(directory.work_tree, cone, path);
    });
    if (scope.mode != CleanMode::ignored_too) {
      std::erase_if(paths, is_excluded);
      paths = omit_ignored_paths(directory, paths);
    }
    for (const std::string& path : std::exchange(paths, {})) {
      const std::string name(get_base_name(path));
      const FileType type = get_entry_type(directory.work_tree / path);
      const std::optional<Directory> parent = root.open_below(get_parent_prefix(path));
      if (parent && (name == ".git" || type == FileType::other)) {
        const bool was_unreadable =
            type == FileType::directory && is_listing_denied(directory.work_tree / path);
        parent->remove_recursively(name.c_str());
        parent->sync();
        if (was_unreadable) {
          run_git_clean(directory, scope);  // Git could not remove the directories above it.
        }
      } else if (type == FileType::directory) {
        if (is_listing_denied(directory.work_tree / path)) {
          grant_owner_access(directory.work_tree / path);
          run_git_clean(directory, scope);
        }
        collect_special_paths(directory.work_tree, path + '/', paths);
      }
    }
  }
}

// Git reads a .gitignore outside the cone from the index, and only the index tells it that a
// directory with a .git is no nested repository. Removing a .gitignore exposes other paths.
bool needs_whole_tree(const Path& work_tree, const git::SparseProfile& cone,
                      const std::string& path) {
  const std::string_view name = get_base_name(path);
  return name == ".git" || name == ".gitignore" || !is_in_cone(work_tree, cone, path);
}

}  // namespace

void remove_untracked_files(const GitDirectory& directory, CleanMode mode,
                            const git::SparseProfile& cone, const EncodedIndex& index,
                            FlushMode flush_mode, std::span<const Path> ignored_directories) {
  const std::vector<std::string_view> prefixes = list_tracked_prefixes(index);
  // Git reads every directory twice, so it runs only if there is something to remove.
  std::vector<std::string> paths = list_unindexed_paths(directory.work_tree, index, prefixes);
  paths = select_cleaned_paths(directory, mode, paths);
  if (paths.empty()) {
    return;
  }
  const CleanScope scope{.mode = mode,
                         .ignored_directories = ignored_directories,
                         .syncs_removals = flush_mode != FlushMode::defer};
  clean_scope(directory, cone, scope);
  paths = list_unindexed_paths(directory.work_tree, index, prefixes);
  std::erase_if(paths, [&](const std::string& path) { return index.find(path) != nullptr; });
  remove_special_files(directory, cone, scope, std::move(paths));
}

void remove_untracked_files(const GitDirectory& directory, CleanMode mode,
                            std::span<const Path> ignored_directories,
                            const git::SparseProfile& cone,
                            std::span<const std::string> topmost_paths) {
  std::vector<std::string> paths =
      select_cleaned_paths(directory, mode, {topmost_paths.begin(), topmost_paths.end()});
  if (paths.empty()) {
    return;
  }
  const bool is_scope_usable = paths.size() <= kMaxScopePathCount &&
                               std::ranges::none_of(paths, [&](const std::string& path) {
                                 return needs_whole_tree(directory.work_tree, cone, path);
                               });
  clean_scope(
      directory, cone,
      {mode, ignored_directories, std::span(paths).first(is_scope_usable ? paths.size() : 0)});
  remove_special_files(directory, cone, {mode, ignored_directories}, std::move(paths));
}

void remove_files_below_gitlink(const GitDirectory& directory, CleanMode mode,
                                const std::string& path) {
  const CleanScope scope{.mode = mode, .paths = {&path, 1}};
  check_control_files_below(directory.work_tree, {path}, SpecialFileAction::remove);
  run_git_clean(directory, scope);
  remove_special_files(directory, {}, scope, {path});
  fs::create_directories(directory.work_tree / path);
}

std::vector<Path> list_entries_outside(const Path& root, std::span<const Path> directories) {
  std::vector<Path> paths;
  if (std::ranges::count(directories, Path(".")) > 0) {
    return paths;
  }
  for (const Path& entry : list_directory(root)) {
    const Path name = entry.filename();
    std::vector<Path> inner_directories;
    for (const Path& directory : directories) {
      if (directory.get_first_name() == name) {
        inner_directories.push_back(directory.lexically_relative(name));
      }
    }
    if (inner_directories.empty() || get_entry_type(entry) != FileType::directory) {
      paths.push_back(name);
      continue;
    }
    for (const Path& path : list_entries_outside(entry, inner_directories)) {
      paths.push_back(name / path);
    }
  }
  return paths;
}

void make_directories_writable(const Path& root) {
  if (try_get_entry_type(root) != FileType::directory) {
    return;
  }
  grant_owner_access(root);
  std::error_code error;
  for (fs::recursive_directory_iterator entry(root, error); entry != end(entry);
       entry.increment(error)) {
    grant_owner_access(entry->path());
  }
}

}  // namespace weir::client
