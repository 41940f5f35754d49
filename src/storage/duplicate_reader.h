// Reads an object whose entry, or a base of it, is damaged, from duplicates in other segments.

#pragma once

#include "storage/object_reader.h"

namespace weir::storage {

// Returns the full and delta entries of other segments that hold the object of `location`.
std::vector<EntryLocation> list_other_copies(const ObjectReader& reader,
                                             const EntryLocation& location);

// As read_entry_content(), but it also tries the other copies of the object, and those of each
// base of each copy. If none is readable, it throws the error of `location`.
ContentPointer read_any_copy(const ObjectReader& reader, const EntryLocation& location);

}  // namespace weir::storage
