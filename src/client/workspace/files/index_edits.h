// Changes a few entries of the index. It costs a fraction of Git's time on a large index, and the
// lock of a killed process does not stay behind.

#pragma once

#include <absl/functional/function_ref.h>

#include <map>

#include "client/store/local_repository.h"
#include "client/workspace/index/encoded_index.h"

namespace weir::client {

// The new entry of each path. An unset one removes the path. Stat data must be from a later
// second than the file's last change, or empty.
using IndexEdits = std::map<std::string, std::optional<IndexEntry>>;

// Applies the edits that `choose_edits` returns for the index as it is under Git's lock, durably.
// Throws conflict, with nothing changed, as check_outside_sparse_directories() does, or if a name
// would be both a file and a directory.
void edit_index(LocalRepository& repository,
                absl::FunctionRef<IndexEdits(const EncodedIndex&)> choose_edits);

// Makes Git and Weir read every file again, durably. Call it before an interrupted checkout is
// given up: after a power loss, a file that it overwrote can have the new bytes and the old times.
// An index that is absent or damaged proves nothing, and stays as it is.
void clear_all_stat_data(LocalRepository& repository);

// Throws conflict if `path` is below a directory that `index` has as one entry.
void check_outside_sparse_directories(const EncodedIndex& index, std::string_view path);

}  // namespace weir::client
