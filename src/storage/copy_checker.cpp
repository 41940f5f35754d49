#include "storage/copy_checker.h"

#include <spdlog/spdlog.h>

#include "platform/permissions.h"
#include "storage/chunk_reader.h"
#include "storage/duplicate_reader.h"
#include "util/error.h"

namespace weir::storage {
namespace {

// The chunks of a file are mostly adjacent, and a request to the object store takes as long as the
// transfer of a few megabytes.
constexpr uint64_t kReadAheadBytes = 8 * kMebibyte;

// Returns whether `predicate` accepts any copy of any chunk of `manifest`. Throws not_found.
bool has_chunk_copy(const ObjectReader& reader, const git::Manifest& manifest,
                    absl::FunctionRef<bool(const EntryLocation&)> predicate) {
  const std::vector<git::ObjectId> ids = list_chunk_ids(manifest.chunks);
  return std::ranges::any_of(get_chunk_ordinals(reader, ids), [&](Ordinal chunk) {
    return std::ranges::any_of(reader.list_copies(chunk), predicate);
  });
}

}  // namespace

bool CopyChecker::is_entry_readable(const EntryLocation& location) {
  return check_entry(location) == ReadResult::intact;
}

bool CopyChecker::is_copy_readable(const ObjectReader& reader, const EntryLocation& location) {
  if (!is_entry_readable(location)) {
    return false;
  }
  git::Manifest manifest;
  const auto read = [&] { manifest = read_entry_manifest(*location.segment, location.index); };
  const auto is_unreadable = [&](const EntryLocation& chunk) { return !is_entry_readable(chunk); };
  return location.get_kind() != EntryKind::manifest ||
         (try_read(location, read) && !has_chunk_copy(reader, manifest, is_unreadable));
}

bool CopyChecker::is_readable(const ObjectReader& reader, Ordinal ordinal) {
  return std::ranges::all_of(reader.list_copies(ordinal), [&](const EntryLocation& copy) {
    return is_copy_readable(reader, copy);
  });
}

bool CopyChecker::is_lost(const ObjectReader& reader, Ordinal ordinal, Deadline read_deadline) {
  const auto is_entry_lost = [&](const EntryLocation& entry) {
    return (Clock::now() < read_deadline || is_segment_damaged_(entry.segment->get_id())) &&
           is_loss(entry, check_entry(entry));
  };
  return std::ranges::any_of(reader.list_copies(ordinal), [&](const EntryLocation& copy) {
    if (is_entry_lost(copy)) {
      return true;
    }
    if (copy.get_kind() != EntryKind::manifest) {
      return false;
    }
    git::Manifest manifest;
    const ReadResult result =
        classify_read(copy, [&] { manifest = read_entry_manifest(*copy.segment, copy.index); });
    return is_loss(copy, result) || has_chunk_copy(reader, manifest, is_entry_lost);
  });
}

bool CopyChecker::is_unrecoverable(const ObjectReader& reader, Ordinal ordinal) {
  if (!is_lost(reader, ordinal, /*read_deadline=*/Deadline::min())) {
    return false;
  }
  const auto is_copy_lost = [&](const EntryLocation& copy) {
    return has_known_loss(copy) && !has_other_base(reader, copy);
  };
  const std::vector<EntryLocation> copies = reader.list_copies(ordinal);
  const auto manifest_count =
      std::ranges::count(copies, EntryKind::manifest, &EntryLocation::get_kind);
  if (manifest_count == 0) {
    return std::ranges::all_of(copies, is_copy_lost);
  }
  // A read does not fall back between a manifest and a pack entry.
  git::Manifest manifest;
  const auto read_copy = [&](const EntryLocation& copy) {
    return !has_known_loss(copy) &&
           try_read(copy, [&] { manifest = read_entry_manifest(*copy.segment, copy.index); });
  };
  if (manifest_count != std::ssize(copies) || std::ranges::none_of(copies, read_copy)) {
    return true;
  }
  const std::vector<git::ObjectId> ids = list_chunk_ids(manifest.chunks);
  return std::ranges::any_of(get_chunk_ordinals(reader, ids), [&](Ordinal chunk) {
    return std::ranges::all_of(reader.list_copies(chunk), is_copy_lost);
  });
}

bool CopyChecker::is_loss(const EntryLocation& entry, ReadResult result) const {
  return result == ReadResult::damaged ||
         (result == ReadResult::unavailable && is_segment_damaged_(entry.segment->get_id()));
}

bool CopyChecker::has_known_loss(const EntryLocation& entry, std::optional<EntryIndex> end_index) {
  return is_segment_damaged_(entry.segment->get_id()) &&
         is_loss(entry, check_entry(entry, end_index));
}

bool CopyChecker::has_other_base(const ObjectReader& reader, const EntryLocation& entry) {
  for (EntryLocation base = entry; base.get_kind() == EntryKind::delta;) {
    base.index = base.get_entry().base_index;
    if (!std::ranges::all_of(list_other_copies(reader, base),
                             [&](const EntryLocation& copy) { return has_known_loss(copy); })) {
      return !has_known_loss(entry, base.index);
    }
  }
  return false;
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

CopyChecker::ReadResult CopyChecker::check_entry(const EntryLocation& location,
                                                 std::optional<EntryIndex> end_index) {
  return classify_read(location, [&] {
    const Segment& segment = *location.segment;
    for (EntryIndex index = location.index; index != end_index;) {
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
