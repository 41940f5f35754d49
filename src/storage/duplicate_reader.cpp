#include "storage/duplicate_reader.h"

#include <ranges>

#include "git/delta.h"
#include "git/pack_format.h"
#include "util/outage.h"

namespace weir::storage {
namespace {

// Returns null if no other copy is readable.
ContentPointer read_other_copy(const ObjectReader& reader, const EntryLocation& location) {
  ContentPointer content;
  for (const EntryLocation& copy : list_other_copies(reader, location)) {
    if (run_unless_unreadable([&] { content = read_entry_content(*copy.segment, copy.index); })) {
      break;
    }
  }
  return content;
}

// Applies the deltas of `location` to the nearest base that is readable in another segment. Returns
// null if there is none.
ContentPointer read_through_other_base(const ObjectReader& reader, EntryLocation location) {
  const Segment& segment = *location.segment;
  std::vector<EntryIndex> deltas;
  ContentPointer content;
  while (!content) {
    if (location.get_kind() != EntryKind::delta) {
      return nullptr;
    }
    deltas.push_back(location.index);
    location.index = location.get_entry().base_index;
    content = read_other_copy(reader, location);
  }
  for (const EntryIndex index : std::views::reverse(deltas)) {
    const Bytes stored = segment.read_entry(index);
    const PackEntryView entry = split_pack_entry(segment.get_info().algorithm, stored);
    content = std::make_shared<const Bytes>(git::apply_delta(
        *content, git::inflate_bytes(entry.zlib_stream, entry.header.inflated_size)));
  }
  return content;
}

}  // namespace

std::vector<EntryLocation> list_other_copies(const ObjectReader& reader,
                                             const EntryLocation& location) {
  const std::optional<Ordinal> ordinal =
      reader.find(location.segment->get_table().get_id(location.index));
  std::vector<EntryLocation> copies;
  if (ordinal) {
    copies = reader.list_copies(*ordinal);
  }
  std::erase_if(copies, [&](const EntryLocation& copy) {
    return copy.segment == location.segment || copy.get_kind() == EntryKind::manifest;
  });
  return copies;
}

ContentPointer read_any_copy(const ObjectReader& reader, const EntryLocation& location) {
  try {
    return read_entry_content(*location.segment, location.index);
  } catch (const Error& error) {
    if (!is_unreadable(error)) {
      throw;
    }
    if (ContentPointer content = read_other_copy(reader, location)) {
      return content;
    }
    std::vector<EntryLocation> copies = list_other_copies(reader, location);
    copies.insert(copies.begin(), location);
    for (const EntryLocation& copy : copies) {
      ContentPointer content;
      run_unless_unreadable([&] { content = read_through_other_base(reader, copy); });
      if (content) {
        return content;
      }
    }
    throw;
  }
}

}  // namespace weir::storage
