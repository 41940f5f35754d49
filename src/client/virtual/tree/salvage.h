// What a mount keeps of damaged state.

#pragma once

#include "client/virtual/tree/journal.h"
#include "client/virtual/tree/local_files.h"

namespace weir::client {

// Links `journal` and every local file into a new directory below the recovery directory: as
// files/PATH by the last path that the records give it, or else as unnamed/ID. Returns the state
// of a mount that has no tree and whose `salvage_directory` is that directory.
proto::CheckoutState salvage_files(StateStorage& storage, const Journal& journal,
                                   const LocalFiles& files);

}  // namespace weir::client
