#include "client/workspace/checkout/file_remover.h"

#include "client/workspace/checkout/temporary_files.h"
#include "client/workspace/files/batches.h"
#include "client/workspace/files/file_comparison.h"
#include "platform/file_status.h"
#include "platform/write_guard.h"
#include "util/text.h"

namespace weir::client {
namespace {

void remove_empty_directories(const Directory& parent, const std::string& name) {
  if (const std::optional<Directory> directory = parent.open_below(name + '/')) {
    for (const std::string& child : directory->list_names()) {
      remove_empty_directories(*directory, child);
    }
    parent.remove_empty_directory(name.c_str());
  }
}

// The current directory stays, as in Git, so that the user's shell is not left in a removed one.
void remove_emptied_directories(const Directory& root, std::span<const FileChange> changes) {
  const std::optional<FileStatus> current = try_get_file_status(".");
  for (const std::string_view prefix : list_ancestors(changes, &FileChange::is_removal)) {
    const std::string name(get_base_name(prefix));
    const std::optional<Directory> parent = root.open_below(get_parent_prefix(prefix));
    const auto status = parent ? parent->get_status(name.c_str()) : std::nullopt;
    if (status && !(current && status->id.inode == current->id.inode)) {
      parent->remove_empty_directory(name.c_str());
    }
  }
}

}  // namespace

void FileRemover::remove_files(std::span<FileChange> changes) const {
  const Directory& root = context_.tree.root;
  const auto remove_batch = [&](const DirectoryBatch<FileChange>& batch) {
    const std::optional<Directory> directory = root.open_below(batch.prefix);
    if (!directory) {
      return;
    }
    for (FileChange* change : batch.items) {
      if (change->disk_state != DiskState::absent) {
        clear_path(*directory, *change);
      } else if (change->old_record->get_mode() == git::kModeGitlink) {
        // A submodule that has been cloned is not empty, so it stays.
        directory->remove_empty_directory(change->get_name());
      }
    }
  };
  // These come last, because other removals may lie below them.
  const auto may_remove_directory = [](const FileChange& change) {
    return change.has_skipped_blob() &&
           (change.disk_state == DiskState::directory || change.disk_state == DiskState::discarded);
  };
  for_each_batch(
      changes,
      [&](const FileChange& change) {
        return change.is_removal() && !may_remove_directory(change);
      },
      remove_batch);
  for_each_batch(changes, may_remove_directory, remove_batch);
  remove_emptied_directories(root, changes);
}

bool FileRemover::clear_path(const Directory& directory, FileChange& change) const {
  if (change.disk_state != DiskState::foreign && !try_remove_entry(directory, change)) {
    keep_local_edit(change);
  }
  return change.disk_state != DiskState::foreign;
}

void FileRemover::keep_local_edit(FileChange& change) const {
  change.disk_state = DiskState::foreign;
  progress_.warn(fmt::format("{} was edited during the checkout and was kept; {}",
                             quote_text(change.get_path()),
                             change.is_removal() ? "the checkout would have removed it"
                                                 : "it lacks the new commit's changes"));
}

bool FileRemover::try_remove_entry(const Directory& directory, const FileChange& change) const {
  if (change.disk_state == DiskState::absent) {
    return true;
  }
  if (change.disk_state == DiskState::directory) {
    remove_empty_directories(directory, change.get_name());
    return !directory.get_status(change.get_name());
  }
  if (change.disk_state == DiskState::discarded) {
    directory.remove_recursively(change.get_name());
    return true;
  }
  if (context_.policy == LocalWorkPolicy::discard) {
    directory.remove_file(change.get_name());
    return true;
  }
  return try_remove_unedited_file(directory, change);
}

bool FileRemover::try_remove_unedited_file(const Directory& directory,
                                           const FileChange& change) const {
  const char* name = change.get_name();
  WriteGuard guard(directory, name, context_.tree.lease_support, writers_);
  guard.wait_until_removable();
  const std::optional<FileStatus>& status = guard.get_status();
  if (!status) {
    return true;
  }
  // The removal of another hard link, for one, changes the stat data and not the content.
  const auto has_old_version = [&] {
    return change.old_record && !status->is_directory() &&
           FileComparator(context_.tree, context_.old_attributes)
               .has_version({directory, change.get_path(), name, *status}, *change.old_record);
  };
  if (guard.is_in_use() || !(change.disk_stat.matches(*status) || has_old_version())) {
    return false;
  }

  const std::string displaced_name = make_displaced_name(name);
  RenameResult result = guard.rename_entry(displaced_name);
  if (result == RenameResult::destination_exists) {
    // An interrupted checkout left it, and was never completed.
    restore_displaced_entry(directory, name, progress_);
    result = guard.rename_entry(displaced_name);
  }
  if (result != RenameResult::renamed) {
    return result == RenameResult::source_missing;
  }
  const std::optional<FileStatus> displaced_status = guard.read_status();
  if (!displaced_status || !is_same_file_version(*status, *displaced_status) || guard.is_in_use()) {
    restore_displaced_entry(directory, name, progress_);
    return false;
  }
  guard.remove_file();
  return true;
}

}  // namespace weir::client
