#include "client/commands/after_checkout.h"

#include <sys/file.h>

#include "client/commands/maintenance.h"
#include "client/commands/submodules.h"
#include "client/host_store/host_store.h"
#include "client/store/staged_file.h"
#include "client/virtual/output_directories.h"
#include "client/virtual/state/layout.h"
#include "client/virtual/submodule_links.h"

namespace weir::client {
namespace {

// It also covers the submodules that the user has initialized with Git.
void adapt_submodules_to_mount(const LocalRepository& repository) {
  const GitDirectory& directory = repository.get_directory();
  if (is_virtual_workspace(directory) && exists(directory.git_dir / "modules")) {
    repair_submodule_links(directory.work_tree, directory.git_dir);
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
                       .cone = result.sparse.cone},
                      progress);
  }
  adapt_submodules_to_mount(repository);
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
  // The packs have moved, and the host store may only point to them.
  if (const auto host_store =
          HostStore::open(repository.get_config(), repository.get_remote_url())) {
    host_store->update_packs({}, ObjectStore(repository.get_directory().get_objects_directory(),
                                             repository.get_algorithm()));
  }
  start_due_path_filters(repository, progress);
  if (const std::optional<git::ObjectId> commit = repository.read_head().commit) {
    run_post_checkout(repository, std::nullopt, *commit);
    if (follows_submodules(repository, recurses_submodules)) {
      const File workspace_lock = lock_directory(repository.get_directory().git_dir, LOCK_EX);
      update_config(repository.get_directory(), {{"submodule.active", {"."}}});
      const SparseState sparse = read_sparse_state(repository).value_or(SparseState());
      update_submodules(repository, {.initializes = true, .cone = sparse.cone}, progress);
      adapt_submodules_to_mount(repository);
    }
  }
}

}  // namespace weir::client
