#include "client/commands/editing/submit_changes.h"

#include "client/commands/editing/commit_creation.h"
#include "client/commands/editing/path_selection.h"
#include "client/commands/editing/pending_commits.h"
#include "client/commands/editing/revert_marker.h"
#include "client/commands/workspace_lock.h"
#include "client/store/paths.h"
#include "client/store/promisor_objects.h"
#include "client/workspace/files/changed_paths.h"
#include "client/workspace/history/unsubmitted_commits.h"
#include "util/text.h"

namespace weir::client {
namespace {

// Each is a push option, and so also an argument of `git push`.
constexpr size_t kMaxNamedUnlockCount = 50;

void check_none_ignored(const GitDirectory& directory, const std::vector<std::string>& patterns) {
  Bytes input;
  for (const std::string& pattern : patterns) {
    if (!pattern.empty()) {
      input.append("./").append(pattern).push_back('\0');
    }
  }
  if (input.empty()) {
    return;
  }
  const Bytes output = try_run_git(directory, {{"check-ignore", "-z", "--stdin"}, input}).output;
  if (!output.empty()) {
    throw Error(ErrorCode::invalid_input,
                "nothing was submitted: the project ignores {}; to include it, run 'weir add "
                "--force' on it first",
                quote_text(output.substr(2, output.find('\0') - 2)));
  }
}

StatusPaths select_changed_paths(LocalRepository& repository, ObjectFetcher& fetcher,
                                 const std::vector<std::string>& patterns) {
  const PathSelection selection(repository, fetcher,
                                patterns.empty() ? std::vector<std::string>{""} : patterns);
  StatusPaths changes = list_changed_paths(repository, selection.list_roots());
  std::vector<std::string> known_paths;
  for (auto* paths : {&changes.tracked, &changes.staged, &changes.untracked,
                      &changes.staged_submodules, &changes.nested_repositories}) {
    std::erase_if(*paths, [&](const std::string& path) { return !selection.contains(path); });
    std::ranges::copy(*paths, std::back_inserter(known_paths));
  }
  // The commit that a gitlink names may be on no server.
  if (!changes.staged_submodules.empty()) {
    throw Error(ErrorCode::conflict,
                "nothing was submitted: 'weir submit -m' does not commit the staged changes of "
                "these submodules:{}\n"
                "Run 'git commit' and then 'weir submit', or name only other paths.",
                format_list(changes.staged_submodules));
  }
  if (!changes.nested_repositories.empty()) {
    fetcher.get_progress().warn(
        "these directories are left out, because each has a .git of its own; remove that to submit "
        "their files:" +
        format_list(changes.nested_repositories));
  }
  if (selection.list_unmatched_patterns(known_paths).empty()) {
    return changes;
  }
  // The commit of a killed submit may have deleted a named file.
  for (const auto& [path, version] :
       list_base_versions(repository, fetcher, list_unsubmitted_commits(repository))) {
    known_paths.push_back(path);
  }
  selection.check_patterns_exist(known_paths, "nothing was submitted");
  check_none_ignored(repository.get_directory(), selection.list_unmatched_patterns(known_paths));
  return changes;
}

// With the paths named, the push need not look at the user's other locks. That is right only if
// the new commit, which changes `paths`, is the only one to land.
void choose_released_locks(const std::vector<std::string>& paths, bool is_only_commit,
                           SubmitOptions& options) {
  const auto has_line_feed = [](const std::string& path) { return path.find('\n') != path.npos; };
  if (!paths.empty() && paths.size() <= kMaxNamedUnlockCount &&
      std::ranges::none_of(paths, has_line_feed) && is_only_commit) {
    options.unlocked_paths = paths;
  }
  options.unlocks_edited_files = options.unlocked_paths.empty();
}

}  // namespace

SubmittedChanges submit_changes(LocalRepository& repository, ObjectFetcher& fetcher,
                                const ChangeSubmission& submission, SubmitOptions options) {
  const std::string message = clean_commit_message(submission.message);
  std::optional<WorkspaceLock> lock(std::in_place, repository, fetcher);
  const Head old_head = repository.read_head();
  const std::string branch = choose_submit_branch(repository, old_head, options.branch);
  check_no_interrupted_revert(repository.get_directory());
  SubmittedChanges result{
      .paths = commit_files(repository, fetcher,
                            select_changed_paths(repository, fetcher, submission.patterns), message,
                            options.skips_hook)};
  const Head head = repository.read_head();
  lock.reset();
  if (!submission.keeps_locks) {
    choose_released_locks(result.paths,
                          PromisorObjects(repository.get_objects()).contains(*old_head.commit),
                          options);
  }
  try {
    result.summary = land_commit(repository, fetcher, branch, *head.commit, options);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::conflict) {
      if (head == old_head) {
        throw;
      }
      throw Error(error.get_code(),
                  "{}\nYour changes are committed. To finish, run the same command again.",
                  error.what());
    }
    lock.emplace(repository, fetcher);
    // The commit of an earlier attempt may be the cause, which no later edit could remove.
    const git::ObjectId base =
        skip_pending_commits(repository, *old_head.commit, fetcher.get_progress());
    if (base == head.commit) {
      throw;
    }
    reset_head(repository, head, base, "weir submit: refused");
    forget_pending_commits(repository.get_directory());
    throw Error(ErrorCode::conflict,
                "{}\nYour files are as you left them. 'weir revert PATH' gives up the edit of one, "
                "and keeps a copy.",
                error.what());
  }
  forget_pending_commits(repository.get_directory());
  finish_submit(repository, fetcher, head, result.summary);
  return result;
}

}  // namespace weir::client
