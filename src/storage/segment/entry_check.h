#pragma once

#include "storage/segment/entry_table.h"

namespace weir::storage {

// Reads every entry of `file`, which holds `part` of the segment of `table`, and returns those that
// do not match their checksums. Throws io_failure, or corruption if the file is too short.
std::vector<EntryIndex> find_damaged_entries(const File& file, const EntryTable& table,
                                             SegmentPart part);

// Returns `damaged_indexes` and the deltas that need one of those entries, in ascending order.
std::vector<EntryIndex> list_unreadable_entries(const EntryTable& table,
                                                std::span<const EntryIndex> damaged_indexes);

}  // namespace weir::storage
