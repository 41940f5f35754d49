#include "client/commands/sync_checkout.h"

#include "client/commands/maintenance.h"
#include "client/commands/open_working_tree.h"
#include "client/commands/sync_target.h"
#include "client/store/promisor_objects.h"
#include "client/virtual/state/layout.h"
#include "client/workspace/attributes/conversion_reset.h"
#include "client/workspace/checkout/file_flusher.h"
#include "client/workspace/checkout/preparation.h"
#include "client/workspace/files/lockable_repair.h"
#include "client/workspace/history/divergence.h"
#include "client/workspace/history/replacements.h"
#include "client/workspace/history/tracking.h"
#include "git/object_walk.h"
#include "util/text.h"

namespace weir::client {
namespace {

// These would make `git pull --ff-only` check or skip the fast-forward.
void check_merge_settings(const LocalRepository& repository, const std::string& branch) {
  const std::string options = get_branch_setting(repository, branch, "mergeOptions").value_or("");
  const bool verifies = repository.get_config().get_bool("merge.verifySignatures") == true;
  if (verifies || options.find("--verify-signatures") != std::string::npos ||
      options.find("--squash") != std::string::npos) {
    throw Error(ErrorCode::invalid_input, "weir sync does not support {}; use 'git pull'",
                verifies ? "merge.verifySignatures" : "this value of branch.NAME.mergeOptions");
  }
}

void warn_of_abandoned_commits(LocalRepository& repository, Progress& progress,
                               const CheckoutResult& result) {
  const ObjectStore& objects = repository.get_objects();
  const std::optional<git::ObjectId>& old_commit = result.old_head.commit;
  if (result.old_head.branch || old_commit == result.new_head.commit ||
      PromisorObjects(objects).contains(*old_commit)) {
    return;
  }
  std::vector<git::ObjectId> tips = {*result.new_head.commit};
  for (const LocalRef& ref : repository.get_refs().list()) {
    // A mount keeps its commits only until a later sync.
    if (objects.contains(ref.id) && !ref.name.starts_with("refs/weir/")) {
      tips.push_back(git::peel_tags(objects, ref.id).id);
    }
  }
  if (!find_divergence(objects, {&*old_commit, 1}, tips).only_left.empty()) {
    progress.warn(fmt::format(
        "no branch reaches the commit that HEAD was at; to keep it, run 'git branch NAME {}'",
        *old_commit));
  }
}

}  // namespace

SyncResult sync_checkout(LocalRepository& repository, ObjectFetcher& fetcher,
                         const SyncOptions& options) {
  const Head head = repository.read_head();
  if (!options.revision && !head.branch && !options.selection) {
    throw Error(ErrorCode::invalid_input,
                "HEAD is detached, so there is no branch to fast-forward; name a revision");
  }
  // Agents that start together reach their checkouts at different times.
  const uint64_t initial_dirty_bytes = read_dirty_bytes();
  repository.get_reflog().prefetch_signature();
  check_only_commits_replaced(repository);
  const Bytes sparse_settings = read_sparse_settings(repository.get_directory());
  const auto [target, matches_remote] = find_sync_target(repository, fetcher, options);
  // Stock Git may have run during the fetch.
  if (options.revision.value_or("HEAD") == "HEAD" && repository.read_head().branch != head.branch) {
    throw Error(ErrorCode::conflict,
                "the current branch changed during the fetch; run the command again");
  }
  if (read_sparse_settings(repository.get_directory()) != sparse_settings) {
    repository.reload_config();
  }
  const auto& [branch, commit] = target.head;
  if (!commit) {
    return {{.old_head = head, .new_head = head}, matches_remote};
  }
  const bool moves_branch = target.branch_base && target.branch_base != commit;
  if (moves_branch && !options.is_forced) {
    check_merge_settings(repository, *branch);
  }
  if (options.clean_mode == CleanMode::ignored_too &&
      reset_conversion_settings(repository.get_directory(),
                                is_virtual_workspace(repository.get_directory()),
                                fetcher.get_progress())) {
    repository.reload_config();
  }
  // A forced sync is for build agents, which edit nothing, and the index may be damaged.
  if (!options.is_forced) {
    repair_lockable_modes(repository);
  }
  CheckoutResult result = open_working_tree(repository, fetcher)
                              ->check_out(target, {.selection = options.selection,
                                                   .is_forced = options.is_forced,
                                                   .clean_mode = options.clean_mode,
                                                   .flush_mode = options.flush_mode,
                                                   .initial_dirty_bytes = initial_dirty_bytes});
  if (!options.is_forced) {
    write_lockable_stamp(repository.get_directory());
  }
  warn_of_abandoned_commits(repository, fetcher.get_progress(), result);
  run_due_maintenance(repository, fetcher);
  return {std::move(result), matches_remote};
}

}  // namespace weir::client
