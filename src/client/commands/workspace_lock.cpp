#include "client/commands/workspace_lock.h"

#include "client/commands/open_working_tree.h"
#include "client/remote_helper/setup.h"
#include "client/store/config_backup.h"
#include "client/store/lock_file.h"
#include "client/store/pack_writer.h"
#include "platform/file_system.h"
#include "platform/process.h"
#include "util/retry.h"
#include "util/text.h"

namespace weir::client {
namespace {

// Maintenance in the background holds the lock for a shorter time.
constexpr Milliseconds kSilentWaitTime{500};
constexpr Milliseconds kPollInterval{2};

}  // namespace

// The lock is on the directory itself, so taking it needs no free disk space.
WorkspaceLock::WorkspaceLock(LocalRepository& repository, ObjectFetcher& fetcher,
                             LockPurpose purpose)
    : file_(File::open(repository.get_directory().git_dir, OpenMode::directory_lock)) {
  check_workspace_location(repository.get_directory().git_dir);
  if (!file_.try_lock()) {
    if (is_locked_by_ancestor(file_)) {
      if (purpose == LockPurpose::inspect) {
        return;
      }
      throw Error(ErrorCode::conflict,
                  "this command cannot run in a hook or filter of another weir command that is "
                  "changing the workspace; use the post-checkout or post-merge hook");
    }
    if (!poll_until([&] { return file_.try_lock(); }, kSilentWaitTime, kPollInterval)) {
      fetcher.get_progress().warn("waiting for another weir command in this workspace");
    }
    file_.lock();
    repository.get_objects().refresh();
    repository.reload_config();
  }
  remove_stale_locks(repository.get_directory());
  remove_stale_pack_files(repository.get_objects());
  add_missing_settings(repository, fetcher.get_progress());
  back_up_config(repository.get_directory());
  if (purpose == LockPurpose::force_checkout) {
    return;
  }
  try {
    open_working_tree(repository, fetcher)->complete_interrupted_checkout();
  } catch (const Error& error) {
    if (purpose == LockPurpose::change) {
      throw;
    }
    fetcher.get_progress().warn(error.what());
  }
}

std::optional<File> try_lock_workspace(const GitDirectory& directory) {
  File file = File::open(directory.git_dir, OpenMode::directory_lock);
  return file.try_lock() ? std::optional(std::move(file)) : std::nullopt;
}

}  // namespace weir::client
