#include "client/commands/editing/undo.h"

#include <ranges>

#include "client/commands/editing/commit_creation.h"
#include "client/commands/fetch.h"
#include "client/commands/sync.h"
#include "client/commands/workspace_lock.h"
#include "client/push/landing_query.h"
#include "client/store/paths.h"
#include "client/workspace/files/uncommitted_edits.h"
#include "client/workspace/history/revision.h"
#include "client/workspace/history/unsubmitted_commits.h"
#include "git/commit.h"
#include "git/replay.h"
#include "util/text.h"

namespace weir::client {
namespace {

git::ObjectId fetch_tip(LocalRepository& repository, ObjectFetcher& fetcher,
                        const std::string& branch) {
  const FetchResult fetched = fetch(repository, fetcher, {.ref_names = {{branch}}});
  if (fetched.named_refs.empty()) {
    throw Error(ErrorCode::not_found, "the remote has no branch {}", quote_text(branch));
  }
  return fetched.named_refs.front().id;
}

// The user may name a commit by the id that it had before its submit.
git::ObjectId resolve_landed_commit(LocalRepository& repository, ObjectFetcher& fetcher,
                                    const std::string& revision, const std::string& branch,
                                    const git::ObjectId& tip) {
  const git::ObjectId id = query_landed_id(
      fetcher.get_remote(), branch,
      peel_to_commit(repository, fetcher, resolve_revision(repository, fetcher, revision)));
  // A shallow workspace cannot tell. The replay still needs each file to have the commit's version.
  if (!repository.is_shallow() && !git::is_ancestor(repository.get_objects(), id, tip)) {
    throw Error(ErrorCode::not_found,
                "nothing was undone: commit {} is not on the server's {}; 'weir revert' gives up "
                "work that was not submitted",
                id, quote_text(branch.substr(kBranchPrefix.size())));
  }
  return id;
}

// Such work could never land after the reversal.
void check_no_local_work(LocalRepository& repository, ObjectFetcher& fetcher,
                         const std::vector<std::string>& paths) {
  const auto uncommitted =
      find_uncommitted_edits(repository, fetcher, {paths.begin(), paths.end()});
  const auto committed =
      list_base_versions(repository, fetcher, list_unsubmitted_commits(repository));
  std::vector<std::string> edited_paths;
  std::ranges::copy_if(paths, std::back_inserter(edited_paths), [&](const std::string& path) {
    return uncommitted.contains(path) || committed.contains(path);
  });
  if (!edited_paths.empty()) {
    throw Error(ErrorCode::conflict,
                "nothing was undone, because you have unsubmitted edits of these files:{}\nGive "
                "them up with 'weir revert' first.",
                format_list(edited_paths));
  }
}

// Sets the paths of `result`. Returns nullopt if there is nothing to reverse.
std::optional<git::ObjectId> create_reversal(LocalRepository& repository, ObjectFetcher& fetcher,
                                             const git::ObjectId& tip,
                                             const std::optional<std::string>& message,
                                             UndoResult& result) {
  const FetchingReader reader(repository, fetcher);
  git::ObjectOverlay objects(reader);
  const Bytes content = objects.read(result.undone_id, git::ObjectType::commit);
  const git::Commit commit = git::parse_commit(objects.get_algorithm(), content);
  if (commit.parents.empty()) {
    throw Error(ErrorCode::invalid_input,
                "commit {} is the first of its history, and cannot be undone", result.undone_id);
  }
  const git::ObjectId tip_tree = git::peel_to_tree(objects, tip);
  git::ReplayConflicts conflicts;
  const git::ObjectId tree =
      git::replay_tree(objects, commit.tree, git::peel_to_tree(objects, commit.parents.front()),
                       tip_tree, conflicts, git::EqualChange::accepted);
  if (!conflicts.paths.empty()) {
    throw Error(ErrorCode::conflict,
                "nothing was undone, because later commits have changed these files{}:{}\nUndo "
                "those commits first.",
                conflicts.has_more ? ", among others" : "",
                format_list(std::vector(conflicts.paths.begin(), conflicts.paths.end())));
  }
  const git::TreeEdits edits = git::list_tree_edits(objects, tip_tree, tree);
  std::ranges::copy(std::views::keys(edits), std::back_inserter(result.paths));
  if (result.paths.empty()) {
    return std::nullopt;
  }
  check_no_local_work(repository, fetcher, result.paths);
  store_local_objects(repository, objects);
  const std::string title = message.value_or(
      fmt::format("Revert \"{}\"\n", commit.message.substr(0, commit.message.find('\n'))));
  return create_commit(repository, fetcher, tree, tip,
                       fmt::format("{}\nThis reverts commit {}.\n", title, result.undone_id));
}

}  // namespace

UndoResult undo_commit(LocalRepository& repository, ObjectFetcher& fetcher,
                       const std::string& revision, const std::optional<std::string>& message,
                       const SubmitOptions& options) {
  const auto title = message ? std::optional(clean_commit_message(*message)) : std::nullopt;
  std::optional<WorkspaceLock> lock(std::in_place, repository, fetcher);
  const std::string branch = choose_submit_branch(repository, repository.read_head(), std::nullopt);
  const git::ObjectId tip = fetch_tip(repository, fetcher, branch);
  UndoResult result{resolve_landed_commit(repository, fetcher, revision, branch, tip)};
  const auto reversal = create_reversal(repository, fetcher, tip, title, result);
  lock.reset();
  if (reversal) {
    result.summary = land_commit(repository, fetcher, branch, *reversal, options);
  }
  try {
    sync({}, fetcher.get_progress());
  } catch (const Error& error) {
    if (result.summary) {
      result.summary->is_workspace_at_result = false;
    }
    fetcher.get_progress().warn(
        fmt::format("the commit is undone on the server, but updating the workspace failed. Run "
                    "'weir sync'. The cause: {}",
                    error.what()));
  }
  return result;
}

}  // namespace weir::client
