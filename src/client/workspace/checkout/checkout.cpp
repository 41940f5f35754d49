#include "client/workspace/checkout/checkout.h"

#include "client/store/git_writes.h"
#include "client/workspace/checkout/checkout_steps.h"
#include "client/workspace/checkout/preparation.h"
#include "client/workspace/history/revision.h"
#include "client/workspace/sparse/resolution.h"
#include "platform/file_status.h"

namespace weir::client {
namespace {

// Git replaces the index by renaming a new file, so any change shows in this.
StatData get_file_identity(const Path& path) {
  const std::optional<FileStatus> status = try_get_file_status(path);
  return status ? StatData::from_status(*status) : StatData();
}

void run_checkout(LocalRepository& repository, CheckoutSteps& steps, ByteView sparse_settings) {
  const CheckoutIntent& intent = steps.get_intent();
  // The download runs without the index lock, so Git stays usable during it.
  const StatData index_identity = get_file_identity(repository.get_index_path());
  steps.prepare_plan();
  steps.lock_index();
  check_state_unchanged(repository, intent, sparse_settings);
  if (get_file_identity(repository.get_index_path()) != index_identity) {
    steps.prepare_plan();
  }
  const CheckoutContext context =
      steps.create_context(intent.is_forced ? LocalWorkPolicy::discard : LocalWorkPolicy::protect);
  steps.check_conflicts(context);
  if (intent.is_forced) {
    steps.prepare_forced_checkout();
  }
  if (steps.has_effect()) {
    steps.record_adopted_paths();
    flush_git_writes(repository.get_directory());
    write_intent(repository.get_directory(), intent);
    steps.write_checkout(context);
  }
}

void run_submodule_checkout(CheckoutSteps& steps, SubmoduleBlobFetcher fetch_blobs) {
  steps.fetch_submodule_blobs(fetch_blobs);
  steps.lock_index();
  steps.recover_temporary_files();
  steps.prepare_plan();
  const CheckoutContext context = steps.create_context(LocalWorkPolicy::protect);
  steps.check_conflicts(context);
  steps.record_adopted_paths();
  try {
    steps.write_files(context);
  } catch (const FilterError& error) {
    throw AbandonedCheckoutError(error);
  }
  steps.write_index();
}

CheckoutSteps restore_checkout(LocalRepository& repository, ObjectFetcher& fetcher,
                               CheckoutIntent intent, const CheckoutSettings& settings) {
  if (intent.old_index_checksum &&
      intent.old_index_checksum != compute_index_checksum(repository)) {
    intent.is_forced = false;
  }
  return {repository,
          fetcher,
          intent,
          read_commit_tree(repository, fetcher, *intent.new_head.commit),
          intent.sparse.cone,
          settings};
}

void recover_checkout(LocalRepository& repository, ObjectFetcher& fetcher,
                      const CheckoutIntent& intent) {
  CheckoutSteps steps = restore_checkout(repository, fetcher, intent, {.is_recovery = true});
  steps.lock_index();
  steps.run_or_abandon([&] { steps.prepare_plan(); });
  const CheckoutContext context = steps.create_context(LocalWorkPolicy::recover);
  steps.inspect_after_interruption(context);
  steps.write_checkout(context);
}

void undo_checkout(LocalRepository& repository, ObjectFetcher& fetcher,
                   const CheckoutIntent& intent,
                   std::optional<LeaseSupport> submodule_lease_support = std::nullopt) {
  const CheckoutSettings settings{.submodule_lease_support = submodule_lease_support,
                                  .is_recovery = true};
  CheckoutSteps abandoned = restore_checkout(repository, fetcher, intent, settings);
  const CheckoutIntent reversal{.old_head = intent.new_head,
                                .new_head = intent.old_head,
                                .sparse = read_sparse_state(repository).value_or(SparseState()),
                                .changes_sparse_state = intent.changes_sparse_state};
  CheckoutSteps(repository, fetcher, reversal, abandoned.get_old_tree(), intent.sparse.cone,
                settings)
      .undo(abandoned);
  repository.reload_config();
}

}  // namespace

CheckoutResult check_out(LocalRepository& repository, ObjectFetcher& fetcher,
                         const CheckoutTarget& target, const CheckoutOptions& options) {
  const auto [intent, tree, cone, sparse_settings] =
      prepare_checkout(repository, fetcher, target, options.selection, options.is_forced);
  try {
    CheckoutSteps steps(repository, fetcher, intent, tree, cone,
                        {.flush_mode = options.flush_mode,
                         .initial_dirty_bytes = options.initial_dirty_bytes,
                         .removes_untracked_files = options.clean_mode != CleanMode::none,
                         .is_private = options.is_private});
    run_checkout(repository, steps, sparse_settings);
    return steps.get_result();
  } catch (const AbandonedCheckoutError& error) {
    undo_checkout(repository, fetcher, read_intent(repository.get_directory()).value());
    throw Error(error.get_code(), "the checkout was undone, because {}", error.what());
  }
}

CheckoutResult write_first_tree(LocalRepository& repository, ObjectFetcher& fetcher,
                                const Head& target, const git::ObjectId& tree,
                                const Selection& selection, FlushMode flush_mode) {
  CheckoutIntent intent{
      .old_head = repository.read_head(),
      .new_head = target,
      .sparse = resolve_sparse_state(repository, fetcher, {target.commit.value(), tree},
                                     std::nullopt, selection)};
  intent.changes_sparse_state = intent.sparse != SparseState();
  CheckoutSteps steps(repository, fetcher, std::move(intent), tree, {},
                      {.flush_mode = flush_mode, .is_private = true});
  steps.prepare_plan();
  const CheckoutContext context = steps.create_context(LocalWorkPolicy::protect);
  steps.check_conflicts(context);
  steps.write_files(context);
  steps.write_index();
  fetcher.get_progress().finish_phase("index");
  return steps.get_result();
}

void write_submodule_tree(LocalRepository& repository, Progress& progress,
                          const git::ObjectId& commit, const SparseState& sparse,
                          LeaseSupport lease_support, SubmoduleBlobFetcher fetch_blobs) {
  ObjectFetcher fetcher(repository, progress);
  std::optional<CheckoutSteps> steps;
  steps.emplace(
      repository, fetcher,
      CheckoutIntent{
          .old_head = repository.read_head(), .new_head = {.commit = commit}, .sparse = sparse},
      read_commit_tree(repository, fetcher, commit), sparse.cone,
      CheckoutSettings{.flush_mode = FlushMode::defer, .submodule_lease_support = lease_support});
  try {
    run_submodule_checkout(*steps, fetch_blobs);
    progress.finish_phase("index");
  } catch (const AbandonedCheckoutError& error) {
    const CheckoutIntent intent = steps->get_intent();
    steps.reset();  // Releases the index lock.
    try {
      undo_checkout(repository, fetcher, intent, lease_support);
    } catch (const Error& undo_error) {
      throw Error(ErrorCode::io_failure, "{}\nUndoing the checkout failed too: {}", error.what(),
                  undo_error.what());
    }
    throw Error(ErrorCode::io_failure, "the checkout was undone, because {}", error.what());
  }
}

void complete_interrupted_checkout(LocalRepository& repository, ObjectFetcher& fetcher) {
  const std::optional<CheckoutIntent> intent = read_intent(repository.get_directory());
  if (!intent) {
    return;
  }
  const git::ObjectId& commit = *intent->new_head.commit;
  if (!is_intent_current(repository, *intent)) {
    fetcher.get_progress().warn(fmt::format(
        "abandoning the interrupted checkout of {}, because HEAD has moved since", commit));
    remove_intent(repository.get_directory());
    return;
  }
  if (intent->is_abandoned) {
    fetcher.get_progress().warn(fmt::format("undoing the failed checkout of {}", commit));
    undo_checkout(repository, fetcher, *intent);
    return;
  }
  fetcher.get_progress().warn(fmt::format("completing the interrupted checkout of {}", commit));
  try {
    recover_checkout(repository, fetcher, *intent);
    repository.reload_config();  // The sparse settings may have changed.
  } catch (const AbandonedCheckoutError& error) {
    undo_checkout(repository, fetcher, *intent);
    fetcher.get_progress().warn(fmt::format("the checkout was undone, because {}", error.what()));
  }
}

}  // namespace weir::client
