#include "storage/pack/reencoded_entry.h"

#include "git/delta.h"
#include "util/outage.h"

namespace weir::storage {
namespace {

// Compressing a shorter delta saves a few bytes and takes longer than computing it.
constexpr uint64_t kMinCompressedDeltaBytes = 256;

StorageCaches::ExpansionKey make_key(const Reencoding& reencoding) {
  const EntryLocation& object = reencoding.object;
  const EntryLocation base = reencoding.base.value_or(object);
  return {object.segment->get_cache_key(object.index), base.segment->get_cache_key(base.index)};
}

Bytes encode_whole_entry(const EntryLocation& object) {
  if (object.get_entry().kind == EntryKind::full) {
    return object.segment->read_entry(object.index);
  }
  Bytes entry;
  git::append_object_entry(entry, object.get_entry().type,
                           *read_entry_content(*object.segment, object.index),
                           git::kFastCompression);
  return entry;
}

// As in Git, a delta must be at most half as large as the object.
std::optional<Bytes> encode_delta_entry(const EntryLocation& object, const EntryLocation& base) {
  const ContentPointer content = read_entry_content(*object.segment, object.index);
  const std::optional<Bytes> delta = git::encode_delta(
      *read_entry_content(*base.segment, base.index), *content, content->size() / 2);
  if (!delta) {
    return std::nullopt;
  }
  Bytes entry;
  git::append_ref_delta_entry(
      entry, base.segment->get_table().get_id(base.index), *delta,
      delta->size() < kMinCompressedDeltaBytes ? git::kNoCompression : git::kFastCompression);
  const bool is_stored_entry_smaller =
      object.get_entry().kind == EntryKind::full &&
      object.segment->get_table().get_stored_size(object.index) <= entry.size();
  return is_stored_entry_smaller ? std::nullopt : std::optional(std::move(entry));
}

}  // namespace

ContentPointer reencode_entry(const Reencoding& reencoding) {
  StorageCaches& caches = reencoding.object.segment->get_caches();
  const StorageCaches::ExpansionKey key = make_key(reencoding);
  return caches.running_expansions.run(key, [&]() -> ContentPointer {
    if (ContentPointer cached = caches.expanded_entries.find(key)) {
      return cached;
    }
    std::optional<Bytes> delta_entry;
    if (reencoding.base) {
      skip_if_unreadable(
          [&] { delta_entry = encode_delta_entry(reencoding.object, *reencoding.base); });
    }
    auto entry = std::make_shared<Bytes>(delta_entry ? std::move(*delta_entry)
                                                     : encode_whole_entry(reencoding.object));
    entry->shrink_to_fit();
    caches.expanded_entries.insert(key, entry, entry->size());
    return entry;
  });
}

ContentPointer find_reencoded_entry(const Reencoding& reencoding) {
  return reencoding.object.segment->get_caches().expanded_entries.find(make_key(reencoding));
}

}  // namespace weir::storage
