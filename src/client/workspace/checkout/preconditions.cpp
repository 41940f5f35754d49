#include "client/workspace/checkout/preconditions.h"

#include <algorithm>

#include "client/store/git_command.h"
#include "client/store/local_repository.h"
#include "client/store/loose_refs.h"
#include "client/store/paths.h"
#include "client/store/staged_file.h"
#include "platform/capabilities.h"
#include "platform/file_system.h"
#include "util/text.h"

namespace weir::client {
namespace {

// The HEAD of a bare repository is not checked out.
bool is_bare(const GitDirectory& worktree) {
  return worktree.git_dir == worktree.common_dir &&
         try_run_git(Path(), {{"--git-dir", worktree.git_dir, "config", "--bool", "core.bare"}})
                 .output == "true\n";
}

// A power loss can leave HEAD empty. It then names no branch, and Git refuses to run there.
bool is_head_malformed(const GitDirectory& worktree) {
  try {
    read_loose_ref(worktree, "HEAD");
    return false;
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::corruption) {
      throw;
    }
    return true;
  }
}

// For the worktree at `git_dir` of the repository of `worktree`.
bool is_using_branch(GitDirectory worktree, const Path& git_dir, const std::string& branch) {
  worktree.git_dir = git_dir;
  const auto has_line = [&](std::string_view file_name, std::string_view line) {
    const Bytes content = read_file_if_exists(git_dir / file_name).value_or("");
    return std::ranges::count(split_trimmed_lines(content), line) > 0;
  };
  const bool is_named =
      (!is_head_malformed(worktree) && RefStore(worktree).read_symbolic("HEAD") == branch) ||
      has_line("rebase-merge/head-name", branch) || has_line("rebase-apply/head-name", branch) ||
      has_line("rebase-merge/update-refs", branch) ||
      has_line("BISECT_START", branch.substr(kBranchPrefix.size()));
  return is_named && !is_bare(worktree);
}

}  // namespace

std::optional<std::string> find_operation_in_progress(const GitDirectory& directory) {
  // The rebase markers come first, since a stopped rebase can also have any of the later ones.
  constexpr std::pair<std::string_view, std::string_view> kMarkers[] = {
      {"rebase-apply/applying", "am"}, {"rebase-apply", "rebase"},
      {"rebase-merge", "rebase"},      {"MERGE_HEAD", "merge"},
      {"REVERT_HEAD", "revert"},       {"CHERRY_PICK_HEAD", "cherry-pick"},
  };
  for (const auto& [file_name, operation] : kMarkers) {
    if (std::filesystem::exists(directory.git_dir / file_name)) {
      return std::string(operation);
    }
  }
  // Between two commits of a series, only the list of the remaining ones exists.
  if (const auto steps = read_file_if_exists(directory.git_dir / "sequencer" / "todo")) {
    return steps->starts_with("revert") ? "revert" : "cherry-pick";
  }
  return std::nullopt;
}

std::optional<git::ObjectId> find_original_tip_of_rebase(const GitDirectory& directory) {
  for (const char* name : {"rebase-merge/orig-head", "rebase-apply/orig-head"}) {
    if (const std::optional<Bytes> line = read_file_if_exists(directory.git_dir / name)) {
      return git::ObjectId::try_parse_hex(line->substr(0, line->find('\n')));
    }
  }
  return std::nullopt;
}

void check_no_operation_in_progress(const GitDirectory& directory) {
  if (const std::optional<std::string> operation = find_operation_in_progress(directory)) {
    throw Error(ErrorCode::conflict,
                "a git {0} is in progress; finish it, or run 'git {0} --abort'", *operation);
  }
}

bool is_branch_in_use(const GitDirectory& directory, const std::string& branch) {
  return std::ranges::any_of(list_worktree_directories(directory), [&](const Path& git_dir) {
    return is_using_branch(directory, git_dir, branch);
  });
}

void check_branch_unused(const GitDirectory& directory, const std::string& branch) {
  for (const Path& path : list_worktree_directories(directory)) {
    if (!std::filesystem::equivalent(path, directory.git_dir) &&
        is_using_branch(directory, path, branch)) {
      throw Error(ErrorCode::conflict,
                  "{} is checked out in another worktree; 'git worktree list' shows which, and "
                  "'git worktree prune' forgets deleted ones",
                  quote_text(branch));
    }
  }
}

void discard_operations_in_progress(const GitDirectory& directory) {
  constexpr std::string_view kStateFiles[] = {
      "rebase-apply", "rebase-merge", "REBASE_HEAD",    "sequencer", "CHERRY_PICK_HEAD",
      "REVERT_HEAD",  "MERGE_HEAD",   "MERGE_MODE",     "MERGE_MSG", "MERGE_RR",
      "AUTO_MERGE",   "SQUASH_MSG",   "MERGE_AUTOSTASH"};
  for (const Path& path : list_directory(directory.git_dir)) {
    const std::string name = path.filename();
    if (std::ranges::count(kStateFiles, name) > 0 || name.starts_with("BISECT_")) {
      remove_tree(path);
    }
  }
  remove_tree(directory.git_dir / "refs" / "bisect");
}

void check_case_not_ignored(const GitDirectory& directory, const Config& config) {
  if (get_system_capabilities().accepts_all_names && config.get_bool("core.ignoreCase") == true) {
    throw Error(ErrorCode::invalid_input,
                "--clean does not support core.ignoreCase, under which Git overlooks untracked "
                "files; run 'git config core.ignoreCase false' in {}",
                quote_text(directory.work_tree.string()));
  }
}

void check_merged(const EncodedIndex& index) {
  if (const std::vector<std::string> paths = index.list_unmerged_paths(); !paths.empty()) {
    throw Error(ErrorCode::conflict, "resolve these merge conflicts first:{}", format_list(paths));
  }
}

}  // namespace weir::client
