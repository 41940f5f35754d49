#pragma once

#include "storage/object_reader.h"

namespace weir::storage {

// Some entries of one segment. The pointer is valid while the ObjectReader lives.
struct EntrySelection {
  const Segment* segment = nullptr;
  Roaring indexes;
};

// Groups `objects` by the segment that holds them. Throws expired.
std::vector<EntrySelection> select_entries(const ObjectReader& reader, const ObjectSet& objects);

}  // namespace weir::storage
