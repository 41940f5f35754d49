// Chooses the delta base of each planned entry, and produces its stored bytes.

#pragma once

#include "storage/rewrite/rewrite_plan.h"

namespace weir::storage {

// The longest chain that a search for bases makes. It is Git's default, and trades size for read
// time.
inline constexpr uint32_t kMaxMergedDeltaDepth = 50;

struct RecodedEntry {
  EntryKind kind = EntryKind::full;
  Bytes bytes;                 // The stored entry; for a delta, only its zlib stream.
  uint64_t delta_size = 0;     // Inflated.
  uint32_t base_distance = 0;  // How many entries earlier its base is. Zero unless it is a delta.
};

// `planned` must hold whole groups. A stored entry that can keep its base is copied, not compressed
// again. An object for which no delta halves the size is stored whole. A delta whose base is
// damaged is read through the copy of that base that has replaced it.
std::vector<RecodedEntry> recode_entries(const ObjectReader& reader,
                                         std::span<const PlannedEntry> planned);

}  // namespace weir::storage
