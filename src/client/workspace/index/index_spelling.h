#pragma once

#include "client/store/local_repository.h"

namespace weir::client {

// Gives each name in `paths` the case that it has in the index, where the file system ignores case.
// The user may type any case, and a directory on disk may have another one than the commit. A name
// that the index lacks stays as it is. On Linux it does nothing.
void apply_index_spelling(const LocalRepository& repository, std::vector<std::string>& paths);

}  // namespace weir::client
