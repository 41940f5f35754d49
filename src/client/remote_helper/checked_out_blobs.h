// Git looks up every blob of the index before it writes a tree. Under weir.keepBlobs=false the
// working tree has the only local copy of those, so a lazy fetch reads them there.

#pragma once

#include "client/store/local_repository.h"

namespace weir::client {

// Stores each of `ids` that the index lists for a file that still has that hash, as it is or after
// Git's built-in conversions. The packs count as promised. Returns the other ids. The files are
// sought below the current directory, since Git runs a helper at the root of the working tree.
std::vector<git::ObjectId> store_checked_out_blobs(LocalRepository& repository,
                                                   std::vector<git::ObjectId> ids);

}  // namespace weir::client
