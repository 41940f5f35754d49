// Prepares a forced checkout.

#pragma once

#include "client/workspace/checkout/file_change.h"
#include "client/workspace/files/working_directory.h"

namespace weir::client {

struct DirtyCheckOptions {
  bool assumes_unchanged = false;  // The assume-unchanged bit of the records that are not dirty.
  bool trusts_stat_data = true;    // If false, every file is read.
  bool trusts_page_cache = true;   // If false, every file is read from the disk.
  bool resets_permissions = true;  // Of the files, before the comparison.
  // Also marks each file of a filter driver that holds its blob as stored, as after a checkout that
  // has skipped the driver. Only running the driver tells whether that content is right.
  bool marks_unfiltered_files = true;
  // Sorted. Their files are not compared, and their records stay as they are.
  std::span<const FileChange> skipped_changes;
};

struct DirtyCheckResult {
  bool has_changed_record = false;
  // The records that are not dirty, and whose file may not be durable, because it has changed since
  // the exact stamp was written.
  std::vector<IndexRecord> unproven_records;
};

// Marks as dirty each record of `index` that is unmerged, or whose file is absent or differs from
// what a checkout writes. It refreshes the stat data of the others.
DirtyCheckResult mark_dirty_records(const GitDirectory& git_directory, const WorkingDirectory& tree,
                                    const DirtyCheckOptions& options, EncodedIndex& index);

// Returns the path of a file that holds its blob as stored, such as a Git LFS pointer, although its
// filter driver writes other bytes or fails. It runs the driver once for each candidate.
std::optional<std::string> find_unfiltered_file(const WorkingDirectory& tree,
                                                const EncodedIndex& index);

// Of the directories that hold tracked files. The root keeps its mode, which may be what protects
// the workspace.
void reset_directory_permissions(const WorkingDirectory& tree, EncodedIndex& index);
// Of the directories of those `changes` that have no checked-out file, which a job may have
// created.
void reset_directory_permissions(const WorkingDirectory& tree, std::span<const FileChange> changes);
// Resets the permissions of `path` and of its ancestors, where the owner cannot list or enter such
// a directory. Returns false if `path` is absent.
bool try_make_accessible(const Directory& root, std::string_view path);
// Of the tracked files and their directories.
void reset_tracked_permissions(const WorkingDirectory& tree, EncodedIndex& index);

}  // namespace weir::client
