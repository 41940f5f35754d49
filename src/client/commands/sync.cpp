#include "client/commands/sync.h"

#include "client/commands/after_checkout.h"
#include "client/commands/clone_builder.h"
#include "client/commands/read_list.h"
#include "client/commands/workspace_lock.h"
#include "client/following/follow_client.h"
#include "client/store/lock_file.h"
#include "client/virtual/state/layout.h"
#include "client/workspace/checkout/preconditions.h"
#include "platform/process.h"

namespace weir::client {
namespace {

// The caller holds the workspace's lock, since another weir command may be running Git.
void remove_git_locks(LocalRepository& repository, Progress& progress) {
  force_remove_git_locks(repository.get_directory(),
                         [&](std::string_view message) { progress.warn(message); });
  repository.get_refs().remove_empty_refs();
}

// Returns false if another command holds the workspace's lock.
bool try_remove_git_locks(LocalRepository& repository, Progress& progress) {
  const auto lock = try_lock_workspace(repository.get_directory());
  if (lock) {
    remove_git_locks(repository, progress);
  }
  return lock.has_value();
}

// Sets `marker`, whose destructor starts a deferred flush.
SyncResult sync_under_lock(LocalRepository& repository, ObjectFetcher& fetcher,
                           SyncRequest& request, const std::optional<ReadList>& read_list,
                           std::optional<FlushMarker>& marker) {
  SyncOptions& options = request.checkout;
  Progress& progress = fetcher.get_progress();
  // A WorkspaceLock may write the configuration, so Git's locks are removed first if possible.
  const bool has_git_locks = options.is_forced && !try_remove_git_locks(repository, progress);
  const WorkspaceLock lock(repository, fetcher,
                           options.is_forced ? LockPurpose::force_checkout : LockPurpose::change);
  if (has_git_locks) {
    remove_git_locks(repository, progress);
  }
  if (!options.revision || !options.selection) {
    check_clone_checked_out(repository);
  }
  const GitDirectory& directory = repository.get_directory();
  marker.emplace(directory, FlushMarker::Options{.skips_flush = request.skips_flush &&
                                                                !is_virtual_workspace(directory),
                                                 .is_forced = options.is_forced,
                                                 .weir_program = get_weir_program_path()});
  options.flush_mode = marker->get_mode();
  if (options.flush_mode == FlushMode::repair) {
    progress.warn(
        "checking every file, since a sync with --no-flush may not have reached the disk");
  }
  SyncResult result = sync_checkout(repository, fetcher, options);
  marker->finish();
  if (read_list) {
    read_list->start_prefetch(repository, fetcher);
  }
  sync_submodules(repository, result, options, request.recurses_submodules, progress);
  return result;
}

}  // namespace

SyncReport sync(SyncRequest request, Progress& progress) {
  const SyncOptions& options = request.checkout;
  const std::optional<ReadList> read_list(request.read_list);
  LocalRepository repository =
      LocalRepository::discover(/*allows_unproven_files=*/options.is_forced);
  check_clone_mountable(repository.get_directory());
  if (options.clean_mode != CleanMode::none) {
    check_case_not_ignored(repository.get_directory(), repository.get_config());
  }
  if (options.is_forced) {
    repository.disable_hooks();
  }
  ObjectFetcher fetcher(repository, progress);
  std::optional<FlushMarker> marker;  // A deferred flush starts after all other writes.
  SyncResult result = sync_under_lock(repository, fetcher, request, read_list, marker);
  run_sync_hooks(repository, result, options);
  request_following(repository, progress);
  return {std::move(result), fetcher.get_remote_statistics()};
}

}  // namespace weir::client
