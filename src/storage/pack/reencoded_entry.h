// Pack entries that cannot be copied from a segment. Each is computed once and cached.

#pragma once

#include "storage/object_reader.h"

namespace weir::storage {

// Both locations are of full or delta entries.
struct Reencoding {
  EntryLocation object;
  std::optional<EntryLocation> base;
};

// Returns a REF_DELTA entry against `base` if there is a small one, and otherwise an entry
// with the whole object. Thread-safe. Concurrent calls share one computation.
ContentPointer reencode_entry(const Reencoding& reencoding);

// Returns the result of reencode_entry() if it is cached, or null.
ContentPointer find_reencoded_entry(const Reencoding& reencoding);

}  // namespace weir::storage
