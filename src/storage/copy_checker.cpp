#include "storage/copy_checker.h"

#include <spdlog/spdlog.h>

#include "storage/chunk_reader.h"
#include "util/error.h"

namespace weir::storage {
namespace {

// The chunks of a file are mostly adjacent, and a request to the object store takes as long as the
// transfer of a few megabytes.
constexpr uint64_t kReadAheadBytes = 8 * kMebibyte;

}  // namespace

bool CopyChecker::is_entry_readable(const EntryLocation& location) {
  return check_entry(location) == ReadResult::intact;
}

bool CopyChecker::is_readable(const ObjectReader& reader, Ordinal ordinal) {
  const EntryLocation location = reader.locate(ordinal);
  if (!is_entry_readable(location)) {
    return false;
  }
  git::Manifest manifest;
  return location.get_kind() != EntryKind::manifest ||
         (try_read(location, [&] { manifest = read_manifest(reader, ordinal); }) &&
          std::ranges::all_of(locate_chunks(reader, manifest),
                              std::bind_front(&CopyChecker::is_entry_readable, this)));
}

bool CopyChecker::is_lost(const ObjectReader& reader, Ordinal ordinal, Deadline read_deadline) {
  const auto is_loss = [&](const EntryLocation& entry, ReadResult result) {
    return result == ReadResult::damaged ||
           (result == ReadResult::unavailable && is_segment_damaged_(entry.segment->get_id()));
  };
  const auto is_entry_lost = [&](const EntryLocation& entry) {
    return (Clock::now() < read_deadline || is_segment_damaged_(entry.segment->get_id())) &&
           is_loss(entry, check_entry(entry));
  };
  const EntryLocation location = reader.locate(ordinal);
  if (is_entry_lost(location)) {
    return true;
  }
  if (location.get_kind() != EntryKind::manifest) {
    return false;
  }
  git::Manifest manifest;
  const ReadResult result =
      classify_read(location, [&] { manifest = read_manifest(reader, ordinal); });
  return is_loss(location, result) ||
         std::ranges::any_of(locate_chunks(reader, manifest), is_entry_lost);
}

CopyChecker::ReadResult CopyChecker::classify_read(const EntryLocation& location,
                                                   absl::FunctionRef<void()> read) {
  const bool is_remote = !location.segment->is_local(location.index);
  if (is_remote && is_remote_unavailable_) {
    return ReadResult::unavailable;
  }
  try {
    read();
    return ReadResult::intact;
  } catch (const Error& error) {
    spdlog::info("entry {} of segment {} is unreadable: {}", location.index,
                 location.segment->get_id(), error.what());
    if (!is_remote || error.get_code() == ErrorCode::corruption) {
      return ReadResult::damaged;
    }
    is_remote_unavailable_ = true;
    return ReadResult::unavailable;
  }
}

CopyChecker::ReadResult CopyChecker::check_entry(const EntryLocation& location) {
  return classify_read(location, [&] {
    const Segment& segment = *location.segment;
    for (EntryIndex index = location.index;;) {
      if (segment.is_local(index)) {
        segment.check_durable_copy({index, index + 1});
      } else {
        check_remote_entry(segment, index);
      }
      if (segment.get_table().get_kind(index) != EntryKind::delta) {
        return;
      }
      index = segment.get_table().get_entry(index).base_index;
    }
  });
}

// It reads ahead if the preceding entry has been checked.
void CopyChecker::check_remote_entry(const Segment& segment, EntryIndex index) {
  std::unique_lock lock(mutex_);
  Roaring& checked = checked_indexes_[segment.get_id()];
  if (checked.contains(index)) {
    return;
  }
  const bool is_sequential = index > 0 && checked.contains(index - 1);
  lock.unlock();
  EntryRange range{index, index + 1};
  while (is_sequential && range.end < segment.get_info().history.begin &&
         segment.get_table().get_stored_size({index, range.end + 1}) <= kReadAheadBytes) {
    ++range.end;
  }
  try {
    segment.check_durable_copy(range);
  } catch (const Error& error) {
    if (range.get_count() == 1 || error.get_code() != ErrorCode::corruption) {
      throw;
    }
    range.end = index + 1;
    segment.check_durable_copy(range);
  }
  lock.lock();
  checked.addRange(range.begin, range.end);
}

}  // namespace weir::storage
