// A whole State as bytes, for a node that is behind the trimmed log and for backups.

#pragma once

#include "replication/state/state.h"

namespace weir::replication {

// Equal states have equal snapshots.
Bytes encode_snapshot(const State& state);

// Throws corruption or invalid_input.
State decode_snapshot(ByteView snapshot);

}  // namespace weir::replication
