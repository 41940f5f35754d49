#include "client/workspace/files/changed_paths.h"

#include <absl/strings/str_split.h>

#include <numeric>

#include "client/store/git_command.h"
#include "client/workspace/attributes/control_files.h"
#include "client/workspace/files/status_index.h"
#include "client/workspace/index/index_spelling.h"
#include "platform/capabilities.h"
#include "util/algorithm.h"

namespace weir::client {
namespace {

// Windows limits a command line to 32,767 characters.
constexpr size_t kMaxPathspecBytes = 16 * kKibibyte;
// The magic, two quotation marks and a space.
constexpr size_t kPathspecOverheadBytes = 19;

bool fits_command_line(const std::vector<std::string>& paths) {
  const auto add_size = [](size_t size, const std::string& path) {
    return size + path.size() + kPathspecOverheadBytes;
  };
  return std::accumulate(paths.begin(), paths.end(), size_t{0}, add_size) <= kMaxPathspecBytes;
}

// `line` has the format of `git status --porcelain=v2`. A header is skipped.
void add_status_line(absl::string_view line, StatusPaths& paths) {
  if (line.front() == '?') {
    paths.untracked.emplace_back(line.substr(2));
    return;
  }
  const bool is_unmerged = line.front() == 'u';
  if (line.front() != '1' && !is_unmerged) {
    return;
  }
  // "1 XY SUBMODULE HEAD_MODE INDEX_MODE FILE_MODE ID ID PATH". A conflict has a mode and an id
  // more.
  const std::vector<std::string> fields =
      absl::StrSplit(line, absl::MaxSplits(' ', is_unmerged ? 10 : 8));
  const std::string& path = fields.back();
  const char staged_state = fields.at(1).at(0);
  const char file_state = fields.at(1).at(1);
  const bool is_submodule =
      fields.at(4) == "160000" || (staged_state == 'D' && fields.at(3) == "160000");
  if (is_submodule && staged_state != '.') {
    paths.staged_submodules.push_back(path);
  }
  // A change between a file and a submodule also adds or removes a file.
  const bool is_staged =
      staged_state != '.' && (is_unmerged || !is_submodule || staged_state == 'T');
  if (is_staged || !is_submodule || file_state == 'T') {
    paths.tracked.push_back(path);
  }
  if (is_staged) {
    paths.staged.push_back(path);
  }
}

// An untracked directory that is listed as one path ends with '/'.
StatusPaths run_status(const LocalRepository& repository, const std::vector<std::string>& pathspecs,
                       bool lists_every_file) {
  const bool ignores_case = !get_system_capabilities().accepts_all_names;
  GitCommand command{{ignores_case ? "--no-literal-pathspecs" : "--literal-pathspecs", "status",
                      "--porcelain=v2", "-z", "--no-renames", "--ignore-submodules=dirty",
                      lists_every_file ? "-uall" : "-unormal", "--"}};
  for (const std::string& path : pathspecs) {
    command.arguments.push_back(ignores_case ? ":(literal,icase)" + path : path);
  }
  // Only a scan of everything saves what it has learnt, which makes the next one faster. That would
  // run this hook, which may itself run `weir status`.
  std::optional<StatusIndex> index;
  if (pathspecs.empty() && !repository.get_hooks().contains("post-index-change")) {
    index.emplace(repository);
  }
  command.added_environment = {index ? index->get_variable() : "GIT_OPTIONAL_LOCKS=0"};
  Bytes output;
  run_with_pipe_check(repository.get_directory().work_tree,
                      [&] { output = run_git(repository.get_directory(), command); });
  if (index) {
    index->install_result();
  }
  StatusPaths paths;
  for (const absl::string_view line : absl::StrSplit(output, '\0', absl::SkipEmpty())) {
    add_status_line(line, paths);
  }
  return paths;
}

bool is_directory_path(const std::string& path) {
  return path.ends_with('/');
}

}  // namespace

StatusPaths list_changed_paths(const LocalRepository& repository,
                               const std::vector<std::string>& paths) {
  const bool is_whole_tree = std::ranges::count(paths, "") > 0 || !fits_command_line(paths);
  // Examining every directory would undo the gain of the file monitor.
  for (const std::string& path : is_whole_tree ? std::vector<std::string>{""} : paths) {
    check_control_files_above(repository.get_directory().work_tree, path,
                              SpecialFileAction::refuse);
  }
  // Git's untracked cache serves only a status that lists a new directory as one path.
  StatusPaths changes =
      run_status(repository, is_whole_tree ? std::vector<std::string>() : paths, !is_whole_tree);
  std::vector<std::string> directories;
  std::ranges::copy_if(changes.untracked, std::back_inserter(directories), is_directory_path);
  // That status does not list a new directory which has the name of a file in the index.
  for (const std::string& path : changes.tracked) {
    if (try_get_entry_type(repository.get_directory().work_tree / path) == FileType::directory) {
      directories.push_back(path + '/');
    }
  }
  if (is_whole_tree && !directories.empty()) {
    if (!fits_command_line(directories)) {
      directories.clear();
    }
    std::erase_if(changes.untracked, is_directory_path);
    std::ranges::move(run_status(repository, directories, /*lists_every_file=*/true).untracked,
                      std::back_inserter(changes.untracked));
  }
  // A status of every file lists only a repository as a directory.
  for (const std::string& path : changes.untracked) {
    if (is_directory_path(path)) {
      changes.nested_repositories.push_back(path.substr(0, path.size() - 1));
    }
  }
  std::erase_if(changes.untracked, is_directory_path);
  apply_index_spelling(repository, changes.untracked);
  sort_and_deduplicate(changes.tracked);
  sort_and_deduplicate(changes.staged);
  sort_and_deduplicate(changes.untracked);
  return changes;
}

}  // namespace weir::client
