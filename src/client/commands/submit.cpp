#include "client/commands/submit.h"

#include "client/commands/after_checkout.h"
#include "client/commands/fetch.h"
#include "client/commands/open_working_tree.h"
#include "client/commands/push.h"
#include "client/commands/workspace_lock.h"
#include "client/push/landed_commits.h"
#include "client/push/landing_query.h"
#include "client/store/git_command.h"
#include "client/store/paths.h"
#include "client/workspace/checkout/preconditions.h"
#include "client/workspace/files/changed_paths.h"
#include "client/workspace/files/local_changes.h"
#include "client/workspace/files/lockable.h"
#include "client/workspace/history/divergence.h"
#include "client/workspace/history/special_refs.h"
#include "client/workspace/history/tracking.h"
#include "client/workspace/sparse/resolution.h"
#include "util/algorithm.h"
#include "util/text.h"
#include "wire/submit.h"

namespace weir::client {
namespace {

// Only the server that takes a submit knows what it has landed as. Returns nullopt if that is the
// one at the fetch URL.
std::optional<Remote> open_push_remote(const LocalRepository& repository) {
  const std::string fetch_url = repository.get_remote_url();
  const std::string& name = repository.get_remote_name();
  const GitDirectory& directory = repository.get_directory();
  const std::vector<std::string> urls = list_push_urls(directory, repository.get_config(), name);
  if (urls == std::vector{fetch_url}) {
    return std::nullopt;
  }
  if (urls.size() != 1 || !urls.front().starts_with("http")) {
    throw Error(ErrorCode::invalid_input,
                "nothing was submitted: remote {0} must push to exactly one http or https URL; set "
                "remote.{1}.pushurl to that of the cluster",
                quote_text(name), escape_text(name));
  }
  return std::optional<Remote>(
      std::in_place, urls.front(),
      load_remote_options(urls.front(), repository.get_config(), {directory.git_dir, name}));
}

// Returns the new id of the submitted commit, if the server has reported it.
std::optional<git::ObjectId> push_commits(const LocalRepository& repository,
                                          const SubmitOptions& options, SubmitSummary& summary) {
  PushCommand command{
      .arguments = {repository.get_remote_name(),
                    fmt::format("{}:{}{}", summary.submitted_id, wire::kSubmitRefPrefix,
                                summary.branch.substr(kBranchPrefix.size()))},
      .skips_hook = options.skips_hook,
      .skips_tags = true,
      .always_sends_refs = true,
      .shows_progress = options.shows_progress,
      .options = {.server_options = {std::string(wire::kReportLandingOption)}}};
  if (options.unlocks_edited_files) {
    command.options.server_options.emplace_back("unlock");
  }
  for (const std::string& path : options.unlocked_paths) {
    command.options.server_options.push_back("unlock=" + path);
  }
  if (options.reapplies_commits) {
    command.options.server_options.emplace_back(wire::kReapplyOption);
  }
  const PushSummary pushed = push(repository, command);
  for (const PushedRef& ref : pushed.refs) {
    if (ref.outcome == RefOutcome::rejected) {
      throw Error(ErrorCode::conflict, "nothing was submitted: {}", ref.reason);
    }
  }
  // Git also exits with 0 if it has sent nothing.
  if (pushed.refs.empty() || pushed.refs.front().outcome == RefOutcome::unchanged) {
    throw Error(ErrorCode::conflict,
                "nothing was submitted: Git sent no update of {0}{1}. If the server has a ref of "
                "that name, remove it with 'weir push --delete {0}{1}'",
                wire::kSubmitRefPrefix, escape_text(summary.branch.substr(kBranchPrefix.size())));
  }
  summary.pushed_object_count = pushed.report.sent.object_count;
  summary.statistics = pushed.report.statistics;
  // A hook's own push may be in the report too.
  const std::vector<RefPush>& sent = pushed.report.sent.refs;
  return !sent.empty() && sent.back().new_id == summary.submitted_id ? sent.back().landed_id
                                                                     : std::nullopt;
}

void move_workspace(LocalRepository& repository, ObjectFetcher& fetcher, const Head& head,
                    const SubmitSummary& summary) {
  std::optional<SyncResult> result;
  {
    const WorkspaceLock lock(repository, fetcher);
    fetch(repository, fetcher, {.ref_names = {{summary.branch}}, .commit = summary.landed_id});
    // A rebase by stock Git may have brought a changed profile, which the checkout applies.
    if (summary.landed_id == summary.submitted_id &&
        (repository.read_head() != head || !is_profile_stale(repository, fetcher, true))) {
      return;
    }
    if (repository.read_head() != head) {
      throw Error(ErrorCode::conflict, "HEAD has moved since the submit began");
    }
    result = {open_working_tree(repository, fetcher)
                  ->check_out({.head = {head.branch, summary.landed_id},
                               .branch_base = head.branch ? head.commit : std::nullopt},
                              {})};
    if (summary.landed_id != summary.submitted_id) {
      write_orig_head(repository, summary.submitted_id);
      record_landed_commits(repository, summary.submitted_id);
    }
    // A repeated submit finds HEAD at the result, and so would leave the submodules as they are.
    try {
      sync_submodules(repository, *result, {}, std::nullopt, fetcher.get_progress());
    } catch (const Error& error) {
      fetcher.get_progress().warn(fmt::format(
          "the commits have landed, but updating the submodules failed. Run 'weir sync HEAD' to "
          "finish. The cause: {}",
          error.what()));
      return;
    }
  }
  run_sync_hooks(repository, *result, {});
}

// Whether the last fetched value of `branch` reaches `commit`.
bool is_on_server_branch(LocalRepository& repository, const std::string& branch,
                         const git::ObjectId& commit) {
  const auto tracking_ref = find_tracking_ref(read_refspecs(repository), branch);
  const auto tip = tracking_ref ? repository.get_refs().resolve(*tracking_ref) : std::nullopt;
  return tip &&
         find_divergence(repository.get_objects(), {&commit, 1}, {&*tip, 1}).only_left.empty();
}

// The edits of tracked files, and the new files that the user has locked.
std::vector<std::string> list_unsent_paths(LocalRepository& repository, ObjectFetcher& fetcher) {
  std::vector<std::string> paths = list_uncommitted_paths(repository, fetcher);
  const LockedPathSet held_paths = read_held_paths(repository.get_directory());
  if (!held_paths.empty()) {
    std::ranges::copy_if(
        list_changed_paths(repository, {held_paths.begin(), held_paths.end()}).untracked,
        std::back_inserter(paths),
        [&](const std::string& path) { return held_paths.contains(path); });
  }
  sort_and_deduplicate(paths);
  return paths;
}

// A submit that sends nothing succeeds, as a repeated one must, unless the user seems to have
// forgotten to commit.
void report_unsent_paths(const std::vector<std::string>& paths, const SubmitSummary& summary,
                         Progress& progress) {
  if (paths.empty()) {
    return;
  }
  if (!summary.has_new_commits) {
    throw Error(ErrorCode::conflict,
                "nothing was submitted: there is no new commit, and these changes are not "
                "committed:{}\nSubmit them with 'weir submit -m TEXT [PATH...]'.",
                format_list(paths));
  }
  progress.warn(fmt::format("these changes are not committed, so they were not submitted:{}",
                            format_list(paths)));
}

// A killed submit may have moved HEAD alone. A commit of all changes would then revert the
// gitlinks.
void warn_of_moved_submodules(const LocalRepository& repository, Progress& progress) {
  const GitDirectory& directory = repository.get_directory();
  if (is_regular_file(directory.work_tree / ".gitmodules") &&
      ('\n' + try_run_git(directory, {{"submodule", "status", "--recursive"}}).output)
              .find("\n+") != Bytes::npos) {
    progress.warn(
        "a submodule is not at its recorded commit; commit that change, or run 'weir sync "
        "--recurse-submodules HEAD'");
  }
}

}  // namespace

std::string choose_submit_branch(const LocalRepository& repository, const Head& head,
                                 const std::optional<std::string>& name) {
  if (!head.commit) {
    throw Error(ErrorCode::invalid_input,
                "the current branch has no commits; run 'weir sync', or make the first with 'git "
                "commit' and 'git push'");
  }
  if (const auto operation = find_operation_in_progress(repository.get_directory())) {
    throw Error(ErrorCode::conflict, "nothing was submitted: a git {} is in progress", *operation);
  }
  if (name) {
    check_not_tracking_name(*name, repository.get_remote_name());
    return name->starts_with(kBranchPrefix) ? *name : std::string(kBranchPrefix) + *name;
  }
  const auto upstream = head.branch ? find_upstream(repository, *head.branch) : std::nullopt;
  if (!upstream || !upstream->starts_with(kBranchPrefix)) {
    throw Error(ErrorCode::invalid_input,
                "HEAD follows no branch of remote {}; switch to one, as with 'weir sync main', or "
                "give a submit --branch NAME",
                quote_text(repository.get_remote_name()));
  }
  return *upstream;
}

SubmitSummary land_commit(LocalRepository& repository, ObjectFetcher& fetcher,
                          const std::string& branch, const git::ObjectId& commit,
                          const SubmitOptions& options) {
  SubmitSummary summary{branch, commit};
  std::optional<Remote> push_remote = open_push_remote(repository);
  const bool was_on_branch = is_on_server_branch(repository, branch, commit);
  const std::optional<git::ObjectId> landed_id = push_commits(repository, options, summary);
  try {
    summary.landed_id =
        landed_id
            ? *landed_id
            : query_landed_id(push_remote ? *push_remote : fetcher.get_remote(), branch, commit);
  } catch (const Error& error) {
    throw Error(error.get_code(), "the commits have landed; run 'weir submit' again to finish ({})",
                error.what());
  }
  summary.has_new_commits =
      !was_on_branch || summary.pushed_object_count > 0 || summary.landed_id != commit;
  return summary;
}

void finish_submit(LocalRepository& repository, ObjectFetcher& fetcher, const Head& head,
                   SubmitSummary& summary) {
  std::vector<std::string> unsent_paths;
  try {
    move_workspace(repository, fetcher, head, summary);
    if (summary.pushed_object_count == 0) {
      unsent_paths = list_unsent_paths(repository, fetcher);
      warn_of_moved_submodules(repository, fetcher.get_progress());
    }
  } catch (const Error& error) {
    summary.is_workspace_at_result = repository.read_head().commit == summary.landed_id;
    fetcher.get_progress().warn(fmt::format(
        "the commits have landed, but updating the workspace failed. Run 'weir submit' again to "
        "finish; nothing lands twice. The cause: {}",
        error.what()));
  }
  report_unsent_paths(unsent_paths, summary, fetcher.get_progress());
}

SubmitSummary submit(LocalRepository& repository, ObjectFetcher& fetcher,
                     const SubmitOptions& options) {
  const Head head = repository.read_head();
  const std::string branch = choose_submit_branch(repository, head, options.branch);
  SubmitSummary summary = land_commit(repository, fetcher, branch, *head.commit, options);
  finish_submit(repository, fetcher, head, summary);
  return summary;
}

}  // namespace weir::client
