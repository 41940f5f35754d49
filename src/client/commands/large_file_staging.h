// Stores large files at the speed of hashing, so that Git need not read them.

#pragma once

#include "client/transport/progress.h"
#include "client/workspace/files/index_edits.h"

namespace weir::client {

// Whether an entry for `path` replaces at most a plain file's entry with no flag that Git uses.
bool is_plain_update(const EncodedIndex& index, std::string_view path);

// Stores the large files among `paths` that no attribute converts and that are plain updates, and
// returns their new index entries. It takes no lock of Git's, so an interruption leaves none.
IndexEdits store_large_files(LocalRepository& repository, const EncodedIndex& index,
                             const std::vector<std::string>& paths, Progress& progress);

}  // namespace weir::client
