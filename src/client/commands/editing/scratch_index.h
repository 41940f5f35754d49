// Lets Git convert between files and blobs, by its attributes and filter drivers, on an index of
// only those files. The cost does not follow the size of the workspace, whose index stays as it is.
// The caller holds the WorkspaceLock.

#pragma once

#include "client/workspace/files/index_edits.h"
#include "git/tree_edit.h"

namespace weir::client {

// Stores the files at the sorted `paths` as `git add` does. Returns their entries, without stat
// data if Git could not trust it, and a removal for each path that has no file.
IndexEdits store_files(LocalRepository& repository, const EncodedIndex& index,
                       const std::vector<std::string>& paths);

// Writes the files that `versions` adds, which the index has already, durably. It replaces none,
// and returns the paths at which an entry existed already.
std::vector<std::string> write_absent_files(LocalRepository& repository,
                                            const git::TreeEdits& versions);

}  // namespace weir::client
