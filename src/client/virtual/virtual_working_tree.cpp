#include "client/virtual/virtual_working_tree.h"

#include "client/promises/local_work.h"
#include "client/store/git_command.h"
#include "client/store/git_writes.h"
#include "client/store/lock_file.h"
#include "client/store/paths.h"
#include "client/store/promisor_objects.h"
#include "client/virtual/mount_client.h"
#include "client/virtual/mount_process.h"
#include "client/virtual/mount_switch.h"
#include "client/virtual/open_virtual_tree.h"
#include "client/virtual/output_directories.h"
#include "client/virtual/output_migration.h"
#include "client/virtual/tree/local_files.h"
#include "client/workspace/checkout/move_head.h"
#include "client/workspace/checkout/preconditions.h"
#include "client/workspace/checkout/preparation.h"
#include "client/workspace/files/clean.h"
#include "client/workspace/history/revision.h"
#include "platform/deferred_signals.h"
#include "platform/file_system.h"
#include "util/text.h"

namespace weir::client {
namespace {

// Keeps `git gc` from the trees and blobs of mounted commits that the server lacks.
constexpr std::string_view kMountedRefPrefix = "refs/weir/mounted/";

void warn_of_recovered_files(const LocalRepository& repository, Progress& progress) {
  const Path directory =
      VirtualStatePaths(repository.get_directory().git_dir).root / kRecoveryDirectoryName;
  if (exists(directory) && !std::filesystem::is_empty(directory)) {
    progress.warn(fmt::format(
        "{} has files that a crash or damage took from the workspace, or that a program wrote "
        "through a mapping after a sync had replaced them; copy what you need, and delete it",
        quote_text(directory.string())));
  }
}

void finish_head_move(const LocalRepository& repository, const CheckoutIntent& intent) {
  if (intent.changes_sparse_state) {
    write_sparse_state(repository, intent.sparse);
  }
  move_head(repository, intent.old_head, {intent.new_head, intent.branch_base});
}

// Before a switch: adds `commit` to those whose objects the mount may show.
void add_mounted_commit(LocalRepository& repository, const git::ObjectId& commit) {
  const Path path = repository.get_directory().git_dir / kMountedCommitsFile;
  const std::string line = commit.to_hex() + '\n';
  if (const Bytes lines = read_file_if_exists(path).value_or(""); lines.find(line) == Bytes::npos) {
    write_file_atomically(path, lines + line);
  }
  if (!PromisorObjects(repository.get_objects()).contains(commit)) {
    repository.get_refs().update({{std::string(kMountedRefPrefix) + commit.to_hex(), commit}}, "");
  }
}

// After a switch that has left nothing of the earlier commits.
void keep_only_mounted_commit(const LocalRepository& repository, const git::ObjectId& commit) {
  write_file_atomically(repository.get_directory().git_dir / kMountedCommitsFile,
                        commit.to_hex() + '\n');
  std::vector<LocalRefUpdate> deletions;
  for (const LocalRef& ref : repository.get_refs().list(kMountedRefPrefix)) {
    if (ref.id != commit) {
      deletions.push_back({ref.name, git::ObjectId(repository.get_algorithm())});
    }
  }
  if (!deletions.empty()) {
    repository.get_refs().update(deletions, "");
  }
}

// A forced switch starts from the mounted tree, since Git can commit an invalid one.
MountSwitch prepare_switch(LocalRepository& repository, ObjectFetcher& fetcher,
                           const CheckoutIntent& intent, const git::SparseProfile& old_cone,
                           const SelectedTree& new_tree) {
  const proto::CheckoutState mounted =
      get_mount_status(repository.get_directory().git_dir).checkout();
  if (intent.is_forced) {
    return {repository, fetcher, intent, mounted, SelectedTree::decode(mounted.selection()),
            new_tree};
  }
  const std::optional<git::ObjectId>& head = intent.old_head.commit;
  const SelectedTree head_tree{
      head ? read_commit_tree(repository, fetcher, *head) : git::ObjectId(), old_cone};
  try {
    return {repository, fetcher, intent, mounted, head_tree, new_tree};
  } catch (const Error& error) {
    // As with real files, unmerged paths are reported before an invalid tree.
    if (error.get_code() == ErrorCode::invalid_input) {
      check_merged(EncodedIndex::read(repository.get_index_path(), repository.get_algorithm()));
    }
    throw;
  }
}

// Completes the move of HEAD that `checkout` records, if any.
void complete_head_move(const LocalRepository& repository, Progress& progress,
                        const proto::CheckoutState& checkout) {
  if (checkout.head_move().empty()) {
    return;
  }
  const auto intent = CheckoutIntent::decode(checkout.head_move());
  const bool is_current = is_intent_current(repository, intent);
  progress.warn(fmt::format("{} the interrupted checkout of {}",
                            is_current ? "completing" : "HEAD has moved since",
                            *intent.new_head.commit));
  if (is_current) {
    if (intent.is_forced) {
      discard_operations_in_progress(repository.get_directory());
    }
    finish_head_move(repository, intent);
  }
  call_mount_process(repository.get_directory().git_dir, kFinishHeadMoveMethod);
}

}  // namespace

CheckoutResult VirtualWorkingTree::check_out(const CheckoutTarget& target,
                                             const CheckoutOptions& options) {
  const GitDirectory& directory = repository_.get_directory();
  directory.check_not_moved();
  if (options.is_forced) {
    if (const Path lock_path = Path(repository_.get_index_path()) += ".lock";
        is_regular_file(std::filesystem::symlink_status(lock_path))) {
      force_remove_git_locks(
          directory, [this](std::string_view message) { fetcher_.get_progress().warn(message); });
    } else {
      remove_file(lock_path);
    }
    complete_head_move(repository_, fetcher_.get_progress(),
                       get_mount_status(repository_.get_directory().git_dir).checkout());
    warn_of_recovered_files(repository_, fetcher_.get_progress());
  }
  const std::vector<Path> output_directories = list_output_directories(repository_.get_config());
  migrate_linked_outputs(repository_, fetcher_.get_progress());
  const auto [intent, tree, old_cone, sparse_settings] =
      prepare_checkout(repository_, fetcher_, target, options.selection, options.is_forced);
  MountSwitch mount_switch =
      prepare_switch(repository_, fetcher_, intent, old_cone, {tree, intent.sparse.cone});
  fetcher_.get_progress().finish_phase("plan");

  proto::SwitchResponse response;
  const auto switch_tree = [&] {
    const DeferredSignals deferred_signals;
    LockSet index_lock(directory);
    index_lock.acquire(repository_.get_index_path());
    check_state_unchanged(repository_, intent, sparse_settings);
    flush_git_writes(directory);
    add_mounted_commit(repository_, *target.head.commit);
    response = mount_switch.run(options);
    if (options.is_forced) {
      discard_operations_in_progress(directory);
    }
    finish_head_move(repository_, intent);
    call_mount_process(directory.git_dir, kFinishHeadMoveMethod);
  };
  if (options.is_forced) {
    switch_tree();
  } else {
    run_without_generated_ignore_files(repository_, directory, target.head.commit->to_hex(),
                                       switch_tree);
  }
  if (!response.uses_older_trees()) {
    keep_only_mounted_commit(repository_, *target.head.commit);
  }
  std::filesystem::remove_all(VirtualStatePaths(directory.git_dir).incoming);
  fetcher_.get_progress().finish_phase("switch");
  if (options.clean_mode != CleanMode::none) {
    // Only a forced switch lists the untracked paths, and only a forced sync cleans.
    remove_untracked_files(directory, options.clean_mode, output_directories, intent.sparse.cone,
                           std::vector<std::string>(response.untracked_paths().begin(),
                                                    response.untracked_paths().end()));
    fetcher_.get_progress().finish_phase("clean");
  }
  create_output_directories(repository_);
  CheckoutResult result = mount_switch.get_result();
  result.gitlink_paths.assign(response.gitlink_paths().begin(), response.gitlink_paths().end());
  return result;
}

void VirtualWorkingTree::complete_interrupted_checkout() {
  const proto::CheckoutState checkout =
      get_mount_status(repository_.get_directory().git_dir).checkout();
  if (!checkout.salvage_directory().empty()) {
    const VirtualStatePaths paths(repository_.get_directory().git_dir);
    throw Error(ErrorCode::corruption,
                "the journal or an edited file of this mount is damaged, so the mount is empty. "
                "Your edited and new files are in {}, and commits are safe. Run 'weir sync "
                "--force HEAD' to restore the tree, and then copy the files back",
                quote_text((paths.root / checkout.salvage_directory()).string()));
  }
  warn_of_recovered_files(repository_, fetcher_.get_progress());
  complete_head_move(repository_, fetcher_.get_progress(), checkout);
}

std::unique_ptr<WorkingTree> open_virtual_tree(LocalRepository& repository,
                                               ObjectFetcher& fetcher) {
  return std::make_unique<VirtualWorkingTree>(repository, fetcher);
}

}  // namespace weir::client
