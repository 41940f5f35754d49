// Finds objects by id. Memory has 32 bits of each id's hash, and the segment's table confirms a
// match. chunk_index.h does the same for chunks.
//
// Safety argument. Readers take no lock. They follow raw pointers to hash tables and segments,
// which the one writer may retire at any time. Everything that is retired goes into the current
// IndexGeneration, and a new generation then becomes current. A generation owns its successor, so a
// reader that holds one keeps alive all that was retired since the reader was opened, which is all
// that it can have loaded a pointer to.
//
// An update adds objects by one store, that of `visible_`. Before it, a new id has an ordinal past
// the limit, and a revived id has a location past the slot limit, so readers see neither.

#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <tbb/concurrent_vector.h>

#include <shared_mutex>
#include <span>

#include "storage/index/catalog_change.h"
#include "storage/index/location_table.h"
#include "storage/index/ordinal_table.h"
#include "storage/segment/segment.h"

namespace weir::storage {

inline constexpr Ordinal kNoOrdinal = std::numeric_limits<Ordinal>::max();

struct IndexedSegment {
  SegmentPointer segment;
  SegmentSlot slot = 0;
  // By entry index. A chunk has kNoOrdinal. Empty if they are consecutive from `first_ordinal`.
  std::vector<Ordinal> ordinals;
  Ordinal first_ordinal = 0;
  Roaring deleted_indexes;  // Guarded by ObjectIndex::catalog_mutex_.

  Ordinal get_ordinal(EntryIndex index) const {
    return ordinals.empty() ? first_ordinal + index : ordinals.at(index);
  }
};

// What one update retired.
struct IndexGeneration {
  std::vector<std::unique_ptr<IndexedSegment>> retired_segments;
  std::vector<std::unique_ptr<OrdinalTable>> retired_tables;
  // The last locations of the ordinals that the update deleted.
  absl::flat_hash_map<Ordinal, Location> deleted_locations;
  std::shared_ptr<IndexGeneration> next;
  // The other fields are immutable, and may be read, once this is set.
  std::atomic<bool> is_closed = false;
};

class ObjectIndex {
 public:
  explicit ObjectIndex(git::HashAlgorithm algorithm);

  git::HashAlgorithm get_algorithm() const { return algorithm_; }
  std::shared_ptr<const IndexGeneration> get_generation() const;
  Ordinal get_ordinal_limit() const {
    return visible_.load(std::memory_order_acquire).ordinal_limit;
  }

  uint64_t get_revival_count() const { return revival_count_; }

  // The caller of these holds `generation`, or an older one.
  std::optional<Ordinal> find(const git::ObjectId& id, LocationState state,
                              const IndexGeneration& generation) const;
  // As find() for a live object, which is known to have an entry. It rarely reads an id.
  std::optional<Ordinal> find_known(const git::ObjectId& id,
                                    const IndexGeneration& generation) const;
  // These prepare for find() and find_known().
  void prefetch(std::span<const git::ObjectId> ids) const;
  void prefetch_known(std::span<const git::ObjectId> ids) const;
  Location get_location(Ordinal ordinal, const IndexGeneration& generation) const {
    const Location location = load_location(ordinal);
    return location.is_live() ? location : resolve_location(ordinal, location, generation);
  }
  // Returns get_location(), and then the other live entries of `ordinal`. It waits for the part of
  // an update that does no I/O.
  std::vector<Location> list_locations(Ordinal ordinal, const IndexGeneration& generation) const;
  const Segment& get_segment(Location location) const { return *slots_[location.slot]; }
  const IndexedSegment* find_segment(const SegmentId& id) const;

  std::vector<SegmentPointer> list_segments() const;
  Roaring get_deleted_indexes(const IndexedSegment& indexed) const {
    const std::scoped_lock lock(catalog_mutex_);
    return indexed.deleted_indexes;
  }

  bool is_empty() const;

  // Ignores the segments that hold only chunks.
  void update(const CatalogChange& change);

 private:
  // One call of update().
  class Update;

  // Ordinals and slots at or past these limits belong to the update in progress.
  struct alignas(uint64_t) Limits {
    Ordinal ordinal_limit;
    SegmentSlot slot_limit;
  };

  static uint32_t hash_id(const git::ObjectId& id);
  bool has_id(Location location, const git::ObjectId& id) const {
    return location.state != LocationState::absent &&
           get_segment(location).get_table().get_id(location.index) == id;
  }
  Location load_location(Ordinal ordinal) const { return locations_.load(ordinal); }
  // Returns what a reader of `generation` sees where `current` is not live.
  Location resolve_location(Ordinal ordinal, Location current,
                            const IndexGeneration& generation) const;

  const git::HashAlgorithm algorithm_;

  // Read without a lock.
  std::atomic<Limits> visible_;
  std::atomic<const OrdinalTable*> visible_table_;
  std::atomic<uint64_t> revival_count_ = 0;
  LocationTable locations_;
  tbb::concurrent_vector<const Segment*> slots_;

  std::mutex update_mutex_;  // Guards `table_`. Taken before the other mutexes.
  std::unique_ptr<OrdinalTable> table_;

  // Guards `duplicates_`, and keeps it consistent with `locations_`. Taken before `catalog_mutex_`.
  mutable std::shared_mutex duplicates_mutex_;
  // The entries of an id other than the one in `locations_`, which has the highest precedence.
  absl::flat_hash_map<Ordinal, absl::InlinedVector<Location, 2>> duplicates_;

  mutable std::mutex catalog_mutex_;  // Guards the fields below. Only an update changes them.
  std::shared_ptr<IndexGeneration> generation_;
  absl::flat_hash_map<SegmentId, std::unique_ptr<IndexedSegment>> segments_;
};

}  // namespace weir::storage
