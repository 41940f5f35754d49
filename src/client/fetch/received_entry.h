#pragma once

#include <optional>

#include "git/object_id.h"

namespace weir::client {

// The unverified bytes of one object, from a record or from a group of deltas.
struct ReceivedEntry {
  git::ObjectId id;
  std::optional<git::ObjectId> base_id;  // Set for a delta.
  ByteView bytes;                        // A pack entry, unless `is_bare_delta`.
  bool is_bare_delta = false;            // `bytes` has no entry header, and is not compressed.
};

}  // namespace weir::client
