#include "client/workspace/checkout/preconditions.h"

#include "client/workspace/paths.h"
#include "client/workspace/workspace.h"
#include "util/text.h"

namespace weir::client {

void check_no_operation_in_progress(const GitDirectory& directory) {
  constexpr std::pair<std::string_view, std::string_view> kMarkers[] = {
      {"MERGE_HEAD", "merge"},   {"rebase-merge", "rebase"},          {"rebase-apply", "rebase"},
      {"REVERT_HEAD", "revert"}, {"CHERRY_PICK_HEAD", "cherry-pick"},
  };
  for (const auto& [file_name, operation] : kMarkers) {
    if (std::filesystem::exists(directory.git_dir / file_name)) {
      throw Error(ErrorCode::conflict, "a {0} is in progress; finish it, or run 'git {0} --abort'",
                  operation);
    }
  }
}

void check_branch_unused(const GitDirectory& directory, const std::string& branch) {
  for (const Path& path : list_worktree_directories(directory)) {
    GitDirectory other = directory;
    other.git_dir = path;
    if (!std::filesystem::equivalent(path, directory.git_dir) &&
        RefStore(other).read_symbolic("HEAD") == branch) {
      throw Error(ErrorCode::conflict, "{} is checked out in another worktree", quote_text(branch));
    }
  }
}

void check_merged(const Index& index) {
  std::vector<std::string> paths;
  for (const IndexEntry& entry : index.entries) {
    if (entry.stage != 0 && (paths.empty() || paths.back() != escape_text(entry.path))) {
      paths.push_back(escape_text(entry.path));
    }
  }
  if (!paths.empty()) {
    throw Error(ErrorCode::conflict, "resolve these merge conflicts first:{}", format_list(paths));
  }
}

}  // namespace weir::client
