// The file weir-revert in the Git directory. It lists the paths that a revert or a restoration is
// changing, so that a repetition can finish them. The caller holds the WorkspaceLock.

#pragma once

#include <map>

#include "client/commands/editing/path_selection.h"

namespace weir::client {

// By path. The value is 0 for a revert. For a restoration it is the greatest number that a copy had
// when the first attempt began, so any later copy is a file that the restoration has replaced.
using RevertMarker = std::map<std::string, uint64_t>;

// Returns the marker of an interrupted command, after it has cleared the working tree of that
// command's temporary files. Empty if there is none.
RevertMarker recover_revert_marker(const GitDirectory& directory);

// Runs `change_files` under a marker with `entries`. The entries of an earlier marker stay unless
// `selection` covers them.
void run_under_marker(const GitDirectory& directory, const PathSelection& selection,
                      RevertMarker entries, absl::FunctionRef<void()> change_files);

// Throws conflict, naming the files, if a revert or a restoration was killed or has failed midway.
void check_no_interrupted_revert(const GitDirectory& directory);

}  // namespace weir::client
