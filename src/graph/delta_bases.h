// Chooses the delta bases of a thin pack.

#pragma once

#include "graph/object_selection.h"
#include "storage/pack/pack_assembler.h"

namespace weir::graph {

// A larger fetch is mostly deltas between its own objects, so a thin pack would save little.
inline constexpr uint64_t kMaxThinPackObjectCount = 500'000;

// Pairs the trees and blobs of `selected`, the result of select_objects() for `request`, with the
// objects at the same paths in one commit that the receiver has. A base is never in `selected`. A
// request with a filter gets none: completing a pack of thin trees costs Git more than it saves.
storage::DeltaBases find_delta_bases(const storage::ObjectReader& reader, HistoryIndex& index,
                                     const SelectionRequest& request,
                                     const storage::ObjectSet& selected);

}  // namespace weir::graph
