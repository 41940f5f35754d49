#include "storage/copy_checker.h"

#include <spdlog/spdlog.h>

#include "storage/chunk_reader.h"
#include "util/error.h"

namespace weir::storage {

bool CopyChecker::is_entry_readable(const EntryLocation& location) {
  return try_read(location, [&] {
    const Segment& segment = *location.segment;
    for (EntryIndex index = location.index;;) {
      segment.read_blocks({index, index + 1}, [](EntryRange, ByteView) {});
      if (segment.get_table().get_kind(index) != EntryKind::delta) {
        return;
      }
      index = segment.get_table().get_entry(index).base_index;
    }
  });
}

bool CopyChecker::is_readable(const ObjectReader& reader, Ordinal ordinal) {
  return are_entries_usable(reader, ordinal,
                            [&](const EntryLocation& entry) { return is_entry_readable(entry); });
}

bool CopyChecker::is_lost(const ObjectReader& reader, Ordinal ordinal, Deadline read_deadline) {
  return !are_entries_usable(reader, ordinal, [&](const EntryLocation& entry) {
    const bool needs_read =
        (entry.segment->is_local(entry.index) && Clock::now() < read_deadline) ||
        is_segment_damaged_(entry.segment->get_id());
    return !needs_read || is_entry_readable(entry);
  });
}

bool CopyChecker::try_read(const EntryLocation& location, absl::FunctionRef<void()> read) {
  const Segment& segment = *location.segment;
  const bool is_remote = !segment.is_local(location.index);
  if (is_remote && (is_remote_unavailable_ || is_segment_damaged_(segment.get_id()))) {
    return false;
  }
  try {
    read();
    return true;
  } catch (const Error& error) {
    spdlog::info("entry {} of segment {} is unreadable: {}", location.index, segment.get_id(),
                 error.what());
    if (is_remote && error.get_code() != ErrorCode::corruption) {
      is_remote_unavailable_ = true;
    }
    return false;
  }
}

bool CopyChecker::are_entries_usable(const ObjectReader& reader, Ordinal ordinal,
                                     EntryPredicate is_usable) {
  const EntryLocation location = reader.locate(ordinal);
  if (location.get_kind() != EntryKind::manifest) {
    return is_usable(location);
  }
  git::Manifest manifest;
  return try_read(location, [&] { manifest = read_manifest(reader, ordinal); }) &&
         std::ranges::all_of(locate_chunks(reader, manifest), is_usable);
}

}  // namespace weir::storage
