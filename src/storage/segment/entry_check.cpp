#include "storage/segment/entry_check.h"

namespace weir::storage {

std::vector<EntryIndex> find_damaged_entries(const File& file, const EntryTable& table,
                                             SegmentPart part) {
  const SegmentInfo& info = table.get_info();
  EntryRange remaining{part == SegmentPart::whole ? 0 : info.history.begin, info.history.end};
  std::vector<EntryIndex> damaged_indexes;
  Bytes buffer;
  while (remaining.begin < remaining.end) {
    const EntryRange block = table.take_block(remaining);
    buffer.resize(table.get_stored_size(block));
    file.read_at(table.get_offset(block.begin) - info.get_start_offset(part), buffer);
    if (!table.is_intact(block, buffer)) {
      for (EntryIndex index = block.begin; index < block.end; ++index) {
        if (!table.is_intact({index, index + 1}, table.slice_entry(block, buffer, index))) {
          damaged_indexes.push_back(index);
        }
      }
    }
    remaining.begin = block.end;
  }
  return damaged_indexes;
}

std::vector<EntryIndex> list_unreadable_entries(const EntryTable& table,
                                                std::span<const EntryIndex> damaged_indexes) {
  std::vector<bool> is_unreadable(table.get_info().history.end);
  for (const EntryIndex index : damaged_indexes) {
    is_unreadable[index] = true;
  }
  std::vector<EntryIndex> indexes;
  // A base precedes its deltas.
  for (EntryIndex index = 0; index < is_unreadable.size(); ++index) {
    const Entry entry = table.get_entry(index);
    if (is_unreadable[index] ||
        (entry.kind == EntryKind::delta && is_unreadable[entry.base_index])) {
      is_unreadable[index] = true;
      indexes.push_back(index);
    }
  }
  return indexes;
}

}  // namespace weir::storage
