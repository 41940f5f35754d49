#include "client/workspace/files/untracked_files.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_split.h>

#include <mutex>

#include "client/location/virtual_workspace.h"
#include "client/store/paths.h"
#include "client/workspace/files/batches.h"
#include "client/workspace/index/encoded_index.h"
#include "platform/directory.h"
#include "platform/file_status.h"
#include "platform/permissions.h"
#include "platform/threads.h"
#include "util/error.h"
#include "util/path_text.h"

namespace weir::client {
namespace {

namespace fs = std::filesystem;

constexpr size_t kListedFilesPerThread = 8192;

}  // namespace

void check_all_control_files(const GitDirectory& directory, const EncodedIndex& index,
                             SpecialFileAction action) {
  const std::vector<std::string_view> prefixes = list_tracked_prefixes(index);
  check_control_files(directory.work_tree, prefixes, action);
  select_unignored_paths(directory, list_unindexed_paths(directory.work_tree, index, prefixes),
                         action);
}

std::vector<std::string> list_untracked_paths(const GitDirectory& directory,
                                              const EncodedIndex& index) {
  check_all_control_files(directory, index, SpecialFileAction::refuse);
  return list_untracked_paths(directory, CleanScope());
}

std::vector<std::string> list_unreadable_directories(const GitDirectory& directory,
                                                     const EncodedIndex& index) {
  std::vector<std::string> unreadable_paths;
  std::vector<std::string> paths =
      list_unindexed_paths(directory.work_tree, index, list_tracked_prefixes(index));
  while (!paths.empty()) {
    std::erase_if(paths, [&](const std::string& path) {
      return get_base_name(path) == ".git" ||
             try_get_entry_type(directory.work_tree / path) != FileType::directory;
    });
    for (const std::string& path : omit_ignored_paths(directory, std::exchange(paths, {}))) {
      if (is_listing_denied(directory.work_tree / path)) {
        unreadable_paths.push_back(path + '/');
      } else {
        collect_special_paths(directory.work_tree, path + '/', paths);
      }
    }
  }
  std::ranges::sort(unreadable_paths);
  return unreadable_paths;
}

GitCommand create_scoped_command(const GitDirectory& directory,
                                 const std::vector<std::string>& arguments,
                                 const CleanScope& scope) {
  GitCommand command{
      {"--literal-pathspecs", "-c", "core.fsmonitor=false", "-c", "core.untrackedCache=false"}};
  command.arguments.insert(command.arguments.end(), arguments.begin(), arguments.end());
  if (scope.mode != CleanMode::ignored_too) {
    // Keeps the Git directory of a nested virtual workspace, whose working tree may be ignored.
    command.arguments.push_back("--exclude=" + get_outer_git_directory_pattern());
    for (const Path& path : scope.ignored_directories) {
      command.arguments.push_back("--exclude=/" + path.string());
    }
  }
  if (!scope.paths.empty()) {
    command.arguments.emplace_back("--");
    command.arguments.insert(command.arguments.end(), scope.paths.begin(), scope.paths.end());
    // Git takes an absent index for an empty one.
    command.added_environment = {"GIT_INDEX_FILE=" +
                                 (directory.git_dir / "weir-absent-index").string()};
  }
  return command;
}

std::vector<std::string> list_untracked_paths(const GitDirectory& directory,
                                              const CleanScope& scope) {
  std::vector<std::string> arguments = {
      "ls-files", "-z", "--others", "--directory", "--no-empty-directory", "--sparse"};
  if (scope.mode != CleanMode::ignored_too) {
    arguments.emplace_back("--exclude-standard");
  }
  return absl::StrSplit(run_git(directory, create_scoped_command(directory, arguments, scope)),
                        '\0', absl::SkipEmpty());
}

std::vector<std::string> omit_ignored_paths(const GitDirectory& directory,
                                            std::span<const std::string> paths, bool reads_index) {
  if (paths.empty()) {
    return {};
  }
  Bytes input;
  for (const std::string& path : paths) {
    input.append("./").append(path).push_back('\0');
  }
  GitCommand command{.arguments = {"check-ignore", "-z", "--stdin"}, .input = input};
  if (!reads_index) {
    command.arguments.emplace_back("--no-index");
  }
  const GitResult result = try_run_git(directory, command);
  if (result.exit_code != 0 && result.exit_code != 1) {
    throw Error(ErrorCode::io_failure, "cannot find the ignored files: {}",
                result.describe_errors());
  }
  const absl::flat_hash_set<std::string> ignored = absl::StrSplit(result.output, '\0');
  std::vector<std::string> others;
  std::ranges::copy_if(paths, std::back_inserter(others),
                       [&](const std::string& path) { return !ignored.contains("./" + path); });
  return others;
}

std::vector<std::string> select_unignored_paths(const GitDirectory& directory,
                                                const std::vector<std::string>& paths,
                                                SpecialFileAction action) {
  const auto is_ignore_file = [](const std::string& path) {
    return get_base_name(path) == ".gitignore";
  };
  for (const std::string& path : paths) {
    if (is_ignore_file(path)) {
      check_control_files_above(directory.work_tree, path, action);
    }
  }
  std::vector<std::string> unignored_paths = omit_ignored_paths(directory, paths);
  // Removing an untracked .gitignore exposes the directories that it hid.
  check_control_files_below(
      directory.work_tree,
      std::ranges::any_of(unignored_paths, is_ignore_file) ? paths : unignored_paths, action);
  return unignored_paths;
}

void collect_special_paths(const Path& work_tree, std::string_view prefix,
                           std::vector<std::string>& paths) {
  std::error_code unreadable;
  for (const fs::directory_entry& entry : fs::directory_iterator(work_tree / prefix, unreadable)) {
    if (Path(entry.path()).string().ends_with("/.git") ||
        !(entry.is_symlink() || entry.is_regular_file())) {
      paths.push_back(std::string(prefix) + entry.path().filename().string());
    }
  }
}

std::vector<std::string_view> list_tracked_prefixes(const EncodedIndex& index) {
  std::vector<std::string_view> prefixes =
      list_ancestors(std::span(index.records), std::not_fn(&IndexRecord::skips_worktree));
  if (prefixes.empty()) {
    prefixes.emplace_back();
  }
  return prefixes;
}

std::vector<std::string> list_unindexed_paths(const Path& work_tree, const EncodedIndex& index,
                                              std::span<const std::string_view> prefixes) {
  std::mutex mutex;
  std::vector<std::string> paths;
  const auto add_path = [&](std::string_view path) {
    const std::scoped_lock lock(mutex);
    paths.emplace_back(path);
  };
  const Directory root = Directory::open_root(work_tree);
  const auto add_unindexed_entries = [&](const Directory& directory) {
    const std::string& prefix = directory.get_prefix();
    const std::span<const IndexRecord> records = find_records_below(index.records, prefix);
    const auto get_relative_path = [&](const IndexRecord& record) {
      return record.get_path().substr(prefix.size());
    };
    for (const std::string& name : directory.list_names()) {
      const auto record = std::ranges::lower_bound(records, name, {}, get_relative_path);
      if (record != records.end() && get_relative_path(*record) == name
              ? record->skips_worktree()
              : prefix + name != ".git" &&
                    !std::ranges::binary_search(prefixes, prefix + name + '/', std::greater<>())) {
        add_path(prefix + name);
      }
    }
  };
  const size_t thread_count = choose_thread_count(index.records.size(), kListedFilesPerThread);
  run_on_threads(prefixes.size(), thread_count, [&](size_t prefix_index) {
    const std::string_view path = strip_trailing_slash(prefixes[prefix_index]);
    try {
      if (const std::optional<Directory> directory = root.open_below(prefixes[prefix_index])) {
        add_unindexed_entries(*directory);
      } else if (root.get_status_below(path)) {
        add_path(path);
      }
    } catch (const Error&) {
      add_path(path);
    }
  });
  return paths;
}

}  // namespace weir::client
