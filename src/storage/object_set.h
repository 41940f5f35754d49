#pragma once

#include <cstdint>
#include <roaring/roaring.hh>

namespace weir::storage {

// A dense number for an object or chunk id in one ObjectDatabase. It is stable while the process
// lives, also across compaction, expiry and a later push of the expired object. It differs between
// processes, so it is never stored or sent.
using Ordinal = uint32_t;

// A set of ordinals.
using ObjectSet = Roaring;

}  // namespace weir::storage
