#pragma once

#include "client/virtual/git/blob_alternate.h"
#include "client/virtual/git/index_gate.h"

namespace weir::client {

// What stock Git finds through the Git directory of a virtual workspace:
//   index-----...      a symbolic link to the index, which reading the link materializes
//   unavailable-index  where that link leads if that fails; opening it gives EIO
//   objects/           the BlobAlternate
struct ControlFileSystem {
  IndexGate& gate;
  BlobAlternate& alternate;
  VirtualStatePaths paths;

  // Serves until it is unmounted or the process exits, so the object must live as long. Throws
  // invalid_input if FUSE is unavailable.
  void mount(std::string_view source);
};

}  // namespace weir::client
