#include "storage/index/object_index.h"

#include <absl/hash/hash.h>

#include <algorithm>

#include "util/error.h"

namespace weir::storage {

static_assert(std::atomic<Location>::is_always_lock_free);

ObjectIndex::ObjectIndex(git::HashAlgorithm algorithm)
    : algorithm_(algorithm),
      table_(std::make_unique<OrdinalTable>(0)),
      generation_(std::make_shared<IndexGeneration>()) {
  visible_table_ = table_.get();
}

std::shared_ptr<const IndexGeneration> ObjectIndex::get_generation() const {
  const std::scoped_lock lock(catalog_mutex_);
  return generation_;
}

std::optional<Ordinal> ObjectIndex::find(const git::ObjectId& id, LocationState state,
                                         const IndexGeneration& generation) const {
  const Ordinal limit = get_ordinal_limit();
  return visible_table_.load(std::memory_order_acquire)->find(hash_id(id), [&](Ordinal ordinal) {
    const Location location = ordinal < limit ? get_location(ordinal, generation) : Location();
    return location.state == state && has_id(location, id);
  });
}

std::optional<Ordinal> ObjectIndex::find_known(const git::ObjectId& id,
                                               const IndexGeneration& generation) const {
  const Ordinal limit = get_ordinal_limit();
  absl::InlinedVector<Ordinal, 4> candidates;
  visible_table_.load(std::memory_order_acquire)->find(hash_id(id), [&](Ordinal ordinal) {
    candidates.push_back(ordinal);
    return false;
  });
  if (candidates.size() == 1 && candidates[0] < limit &&
      get_location(candidates[0], generation).is_live()) {
    return candidates[0];
  }
  return find(id, LocationState::object, generation);
}

// A lookup reads the slot and then the id, at an address that the slot gives. Taking each step for
// all of `ids` before the next one lets the cache misses overlap.
void ObjectIndex::prefetch(std::span<const git::ObjectId> ids) const {
  prefetch_known(ids);
  const Ordinal limit = get_ordinal_limit();
  const OrdinalTable& table = *visible_table_.load(std::memory_order_acquire);
  const auto is_visible = [&](Ordinal ordinal) { return ordinal < limit; };
  for (const git::ObjectId& id : ids) {
    const std::optional<Ordinal> ordinal = table.find(hash_id(id), is_visible);
    if (const Location location = ordinal ? load_location(*ordinal) : Location();
        location.is_live()) {
      get_segment(location).get_table().prefetch_id(location.index);
    }
  }
}

void ObjectIndex::prefetch_known(std::span<const git::ObjectId> ids) const {
  const OrdinalTable& table = *visible_table_.load(std::memory_order_acquire);
  for (const git::ObjectId& id : ids) {
    table.prefetch(hash_id(id));
  }
}

std::vector<Location> ObjectIndex::list_locations(Ordinal ordinal,
                                                  const IndexGeneration& generation) const {
  const std::shared_lock lock(duplicates_mutex_);
  std::vector<Location> locations{get_location(ordinal, generation)};
  if (const auto duplicates = duplicates_.find(ordinal); duplicates != duplicates_.end()) {
    std::ranges::copy_if(duplicates->second, std::back_inserter(locations), &Location::is_live);
  }
  return locations;
}

const IndexedSegment* ObjectIndex::find_segment(const SegmentId& id) const {
  const std::scoped_lock lock(catalog_mutex_);
  const auto position = segments_.find(id);
  return position == segments_.end() ? nullptr : position->second.get();
}

bool ObjectIndex::is_empty() const {
  const std::scoped_lock lock(catalog_mutex_);
  return segments_.empty();
}

std::vector<SegmentPointer> ObjectIndex::list_segments() const {
  std::vector<std::pair<SegmentSlot, SegmentPointer>> slots;
  {
    const std::scoped_lock lock(catalog_mutex_);
    slots.reserve(segments_.size());
    for (const auto& [id, indexed] : segments_) {
      slots.emplace_back(indexed->slot, indexed->segment);
    }
  }
  std::ranges::sort(slots);
  std::vector<SegmentPointer> segments;
  segments.reserve(slots.size());
  for (auto& [slot, segment] : slots) {
    segments.push_back(std::move(segment));
  }
  return segments;
}

// Abseil's hash has a seed for each process, so a pusher cannot choose ids that share a bucket.
uint32_t ObjectIndex::hash_id(const git::ObjectId& id) {
  uint64_t prefix = 0;
  std::memcpy(&prefix, id.get_bytes().data(), sizeof(prefix));
  return absl::Hash<uint64_t>()(prefix);
}

Location ObjectIndex::resolve_location(Ordinal ordinal, Location current,
                                       const IndexGeneration& generation) const {
  if (current.state == LocationState::revived) {
    if (current.slot < visible_.load(std::memory_order_acquire).slot_limit) {
      return Location{current.index, current.slot, LocationState::object};
    }
    current.state = LocationState::tombstone;
  }
  for (const IndexGeneration* later = &generation; later->is_closed; later = later->next.get()) {
    const auto deleted = later->deleted_locations.find(ordinal);
    if (deleted != later->deleted_locations.end()) {
      return deleted->second;
    }
  }
  return current;
}

}  // namespace weir::storage
