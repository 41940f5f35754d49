#pragma once

#include "client/virtual/git/index_extensions.h"
#include "client/virtual/git/local_file_verifier.h"

namespace weir::client {

// Writes the index that `checkout` describes to the empty `file`, in constant memory for each
// entry. A file that has its entry's content gets the stat data that the mount shows, and Git is
// told not to look at it. `token` is from the mount's ChangeLog, taken before this call.
void generate_index(NodeTable& nodes, TreeCatalog& catalog, LocalFileVerifier& verifier,
                    const proto::CheckoutState& checkout, std::string_view token,
                    const UntrackedCacheScope& scope, File& file);

}  // namespace weir::client
