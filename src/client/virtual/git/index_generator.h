#pragma once

#include "client/virtual/git/index_extensions.h"
#include "client/virtual/tree/node_table.h"

namespace weir::client {

// Writes the index that `checkout` describes to the empty `file`, in constant memory for each
// entry. A file that still has its blob gets the stat data that the mount shows, and Git is told
// not to look at it. `token` is from the mount's ChangeLog, taken before this call.
void generate_index(NodeTable& nodes, TreeCatalog& catalog, const proto::CheckoutState& checkout,
                    std::string_view token, const UntrackedCacheScope& scope, File& file);

}  // namespace weir::client
