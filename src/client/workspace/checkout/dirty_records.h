// Prepares a forced checkout.

#pragma once

#include "client/workspace/files/working_directory.h"

namespace weir::client {

// Marks as dirty each record of `index` that is unmerged, or whose file is absent or differs from
// what a checkout writes. It refreshes the stat data of the others, and sets their assume-unchanged
// bit to `assumes_unchanged`. First it resets the permissions of the tracked files and directories.
// Unless `trusts_stat_data`, every file is read from the disk.
void mark_dirty_records(const GitDirectory& git_directory, const WorkingDirectory& tree,
                        bool assumes_unchanged, bool trusts_stat_data, EncodedIndex& index);

// Only resets the permissions.
void reset_tracked_permissions(const WorkingDirectory& tree, EncodedIndex& index);

}  // namespace weir::client
