#include "client/commands/after_checkout.h"

#include "client/commands/clone_builder.h"
#include "client/commands/maintenance.h"
#include "client/host_store/host_store.h"
#include "client/store/config_backup.h"
#include "client/store/lock_file.h"
#include "client/store/staged_file.h"
#include "client/submodules/submodules.h"
#include "client/virtual/output_directories.h"
#include "client/virtual/state/layout.h"
#include "client/workspace/files/lockable_repair.h"

namespace weir::client {
namespace {

// An output directory in a submodule is created once that is populated.
void adapt_submodules_to_mount(const LocalRepository& repository) {
  const GitDirectory& directory = repository.get_directory();
  if (is_virtual_workspace(directory) && exists(directory.git_dir / "modules")) {
    create_output_directories(repository);
  }
}

bool follows_submodules(const LocalRepository& repository, std::optional<bool> option) {
  return option ? *option : repository.get_config().get_bool("submodule.recurse") == true;
}

void run_post_checkout(const LocalRepository& repository,
                       const std::optional<git::ObjectId>& old_commit,
                       const git::ObjectId& new_commit) {
  const git::ObjectId old_id = old_commit.value_or(git::ObjectId(repository.get_algorithm()));
  const int exit_code =
      repository.get_hooks().run("post-checkout", {old_id.to_hex(), new_commit.to_hex(), "1"});
  if (exit_code != 0) {
    throw Error(ErrorCode::conflict,
                "the checkout is complete, but the post-checkout hook exited with status {}",
                exit_code);
  }
}

}  // namespace

void sync_submodules(const LocalRepository& repository, const CheckoutResult& result,
                     const SyncOptions& options, std::optional<bool> recurses_submodules,
                     Progress& progress) {
  if (!result.new_head.commit) {
    return;
  }
  if (follows_submodules(repository, recurses_submodules) ||
      (options.is_forced && recurses_submodules != false)) {
    update_submodules(repository,
                      {.initializes = recurses_submodules == true,
                       .is_forced = options.is_forced,
                       .clean_mode = options.clean_mode,
                       .cone = result.sparse.cone,
                       .gitlink_paths = result.gitlink_paths,
                       .list_output_directories =
                           std::bind_front(list_output_directories_in, std::cref(repository)),
                       .run_checkout = std::bind_front(run_without_generated_ignore_files,
                                                       std::cref(repository))},
                      progress);
  }
  if (recurses_submodules == true) {
    mark_clone_finished(repository.get_directory().git_dir);
  }
  adapt_submodules_to_mount(repository);
  back_up_config(repository.get_directory());
}

void run_sync_hooks(const LocalRepository& repository, const CheckoutResult& result,
                    const SyncOptions& options) {
  const auto& [branch, commit] = result.new_head;
  if (!commit) {
    return;
  }
  // On the current branch a sync is a `git pull`, and otherwise a `git checkout`.
  if (!branch || branch != result.old_head.branch) {
    if (options.revision != "HEAD") {
      run_post_checkout(repository, result.old_head.commit, *commit);
    }
  } else if (result.old_head.commit && commit != result.old_head.commit) {
    repository.get_hooks().run("post-merge", {"0"});
  }
}

void finish_clone(const LocalRepository& repository, std::optional<bool> recurses_submodules,
                  Progress& progress) {
  const GitDirectory& directory = repository.get_directory();
  const std::optional<git::ObjectId> commit = repository.read_head().commit;
  const bool populates_submodules = commit && follows_submodules(repository, recurses_submodules);
  write_lockable_stamp(directory);
  // Before the mark, so that the repetition of a killed clone removes the temporary file.
  back_up_config(directory);
  if (!populates_submodules) {
    mark_clone_finished(directory.git_dir);
  }
  // The packs have moved, and the host store may only point to them.
  if (const auto host_store =
          HostStore::open(repository.get_config(), repository.get_remote_url())) {
    host_store->update_packs(
        {}, ObjectStore(directory.get_objects_directory(), repository.get_algorithm()));
  }
  start_due_path_filters(repository, progress);
  if (commit) {
    run_post_checkout(repository, std::nullopt, *commit);
  }
  if (populates_submodules) {
    const File workspace_lock = lock_directory(directory.git_dir, LockMode::exclusive);
    remove_abandoned_git_locks(directory);  // Of a killed run of this clone.
    update_config(directory, {{"submodule.active", {"."}}});
    const SparseState sparse = read_sparse_state(repository).value_or(SparseState());
    // Only a directory that Git has opened notices a move.
    update_submodules(LocalRepository(GitDirectory::open(directory.work_tree)),
                      {.initializes = true, .cone = sparse.cone}, progress);
    adapt_submodules_to_mount(repository);
    back_up_config(directory);
    mark_clone_finished(directory.git_dir);
  }
}

}  // namespace weir::client
