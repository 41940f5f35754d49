// ObjectIndex::update(). The order of its steps keeps the closure invariant true for readers:
// new and revived objects appear in one step, with their segments, before any old object
// disappears.

#include <absl/container/flat_hash_set.h>
#include <tbb/parallel_for.h>
#include <tbb/task_arena.h>

#include <algorithm>
#include <ranges>

#include "storage/index/object_index.h"
#include "util/error.h"

namespace weir::storage {
namespace {

// The number of entries or hash slots in one parallel task.
constexpr uint32_t kBatchSize = 16384;

Location make_location(const IndexedSegment& indexed, EntryIndex index) {
  const EntryKind kind = indexed.segment->get_table().get_kind(index);
  Location location{index, indexed.slot, LocationState::object};
  if (kind == EntryKind::tombstone || indexed.deleted_indexes.contains(index)) {
    location.state = LocationState::tombstone;
  }
  return location;
}

bool is_chunk(const IndexedSegment& indexed, EntryIndex index) {
  return indexed.segment->get_table().get_kind(index) == EntryKind::chunk;
}

// The oldest segment wins among equals, so that a delta and its base are read from the same one.
bool takes_precedence(Location left, Location right) {
  if (left.state != right.state) {
    return left.state > right.state;
  }
  return left.slot != right.slot ? left.slot < right.slot : left.index < right.index;
}

}  // namespace

class ObjectIndex::Update {
 public:
  explicit Update(ObjectIndex& index) : index_(index) {}

  void run(const CatalogChange& change) {
    for (const SegmentId& id : change.removed) {
      const IndexedSegment* indexed = index_.find_segment(id);
      if (indexed != nullptr && removed_slots_.insert(indexed->slot).second) {
        removed_.push_back(indexed);
      }
    }
    create_batches(change.added);
    record_deleted_entries(change.deleted);
    assign_ordinals();
    const std::scoped_lock lock(index_.duplicates_mutex_);
    std::ranges::for_each(batches_, [&](Batch& batch) { prepare_revivals(batch); });
    publish_additions();
    for (const Ordinal ordinal : revivals_) {
      const Location location = index_.load_location(ordinal);
      store_location(ordinal, Location{location.index, location.slot, LocationState::object});
    }
    index_.revival_count_ += revivals_.size();
    for (const Batch& batch : batches_) {
      for (const EntryIndex entry_index : batch.known_entries) {
        add_location(batch.indexed->get_ordinal(entry_index),
                     make_location(*batch.indexed, entry_index));
      }
    }
    for (const IndexedSegment* indexed : removed_) {
      for (EntryIndex index = 0; index < indexed->segment->get_info().entry_count; ++index) {
        choose_location(indexed->get_ordinal(index));
      }
    }
    for (const auto& [slot, deletion] : deleted_entries_) {
      for (const EntryIndex entry_index : deletion.indexes) {
        choose_location(deletion.indexed->get_ordinal(entry_index));
      }
    }
    publish_removals();
  }

 private:
  struct Batch {
    IndexedSegment* indexed = nullptr;
    EntryRange range;
    Ordinal first_new_ordinal = 0;
    uint32_t chunk_count = 0;
    std::vector<EntryIndex> known_entries;  // Those whose id has another entry.
  };

  // The entries that this update deletes from a segment that was present before it.
  struct EntryDeletion {
    IndexedSegment* indexed = nullptr;
    Roaring indexes;
  };

  void record_deleted_entries(std::span<const DeletedEntries> deleted) {
    absl::flat_hash_map<SegmentId, const Roaring*> indexes_by_segment;
    for (const DeletedEntries& entries : deleted) {
      if (const auto present = index_.segments_.find(entries.segment_id);
          present != index_.segments_.end()) {
        IndexedSegment& indexed = *present->second;
        deleted_entries_[indexed.slot] = {&indexed, entries.indexes - indexed.deleted_indexes};
      } else {
        indexes_by_segment[entries.segment_id] = &entries.indexes;
      }
    }
    for (const std::unique_ptr<IndexedSegment>& indexed : added_) {
      if (const auto found = indexes_by_segment.find(indexed->segment->get_id());
          found != indexes_by_segment.end()) {
        indexed->deleted_indexes = *found->second;
      }
    }
  }

  void create_batches(std::span<const SegmentPointer> added) {
    absl::flat_hash_set<SegmentId> added_ids;
    for (const SegmentPointer& segment : added) {
      const IndexedSegment* existing = index_.find_segment(segment->get_id());
      if (existing != nullptr ||
          segment->get_table().get_chunk_count() == segment->get_info().entry_count ||
          !added_ids.insert(segment->get_id()).second) {
        continue;
      }
      const uint32_t count = segment->get_info().entry_count;
      added_.push_back(std::make_unique<IndexedSegment>(IndexedSegment{
          segment, static_cast<SegmentSlot>(index_.slots_.size()), std::vector<Ordinal>(count)}));
      index_.slots_.push_back(segment.get());
      added_entry_count_ += count;
      for (EntryIndex begin = 0; begin < count; begin += kBatchSize) {
        batches_.push_back({added_.back().get(), {begin, std::min(count, begin + kBatchSize)}});
      }
    }
  }

  // The only step that reads ids, so the only one that can fail on a damaged or unreadable table.
  void assign_ordinals() {
    const Ordinal first_new_ordinal = index_.locations_.get_size();
    try {
      for_each_batch([&](Batch& batch) { find_existing_ordinals(batch); });
      allocate_ordinals();
      for_each_batch([&](Batch& batch) { insert_new_ids(batch); });
    } catch (...) {
      for (Ordinal ordinal = first_new_ordinal; ordinal < index_.locations_.get_size(); ++ordinal) {
        store_location(ordinal, {});
      }
      throw;
    }
    for (const std::unique_ptr<IndexedSegment>& indexed : added_) {
      std::vector<Ordinal>& ordinals = indexed->ordinals;
      const auto is_gap = [](Ordinal left, Ordinal right) {
        return left == kNoOrdinal || right != left + 1;
      };
      if (std::ranges::adjacent_find(ordinals, is_gap) == ordinals.end()) {
        indexed->first_ordinal = std::exchange(ordinals, {}).front();
      }
    }
  }

  template <typename Process>
  void for_each_batch(Process process) {
    if (added_entry_count_ <= kBatchSize) {
      std::ranges::for_each(batches_, process);
      return;
    }
    tbb::parallel_for(size_t{0}, batches_.size(), [&](size_t index) { process(batches_[index]); });
  }

  auto make_matcher(const git::ObjectId& id) const {
    return
        [this, &id](Ordinal ordinal) { return index_.has_id(index_.load_location(ordinal), id); };
  }

  void find_existing_ordinals(Batch& batch) const {
    const EntryTable& table = batch.indexed->segment->get_table();
    for (EntryIndex index = batch.range.begin; index < batch.range.end; ++index) {
      if (is_chunk(*batch.indexed, index)) {
        batch.indexed->ordinals[index] = kNoOrdinal;
        ++batch.chunk_count;
        continue;
      }
      std::optional<Ordinal> ordinal;
      if (index_.locations_.get_size() > 0) {  // At a start, this saves a pass over all ids.
        const git::ObjectId id = table.get_id(index);
        ordinal = index_.table_->find(hash_id(id), make_matcher(id));
      }
      batch.indexed->ordinals[index] = ordinal.value_or(kNoOrdinal);
      if (ordinal) {
        batch.known_entries.push_back(index);
      }
    }
  }

  // Ordinals follow the order of the entries, so that sets of them compress into runs.
  void allocate_ordinals() {
    uint64_t limit = index_.locations_.get_size();
    for (Batch& batch : batches_) {
      batch.first_new_ordinal = limit;
      limit += batch.range.get_count() - batch.known_entries.size() - batch.chunk_count;
    }
    if (limit > kFirstChunkOrdinal) {
      throw Error(ErrorCode::limit_exceeded, "a repository holds at most {} objects",
                  kFirstChunkOrdinal);
    }
    index_.locations_.grow_to(limit);
    if (limit > index_.table_->get_capacity()) {
      grow_table(limit);
    }
  }

  void grow_table(uint64_t element_count) {
    const OrdinalTable& old_table = *index_.table_;
    auto table = std::make_unique<OrdinalTable>(element_count);
    tbb::parallel_for(tbb::blocked_range<uint64_t>(0, old_table.get_slot_count(), kBatchSize),
                      [&](const tbb::blocked_range<uint64_t>& positions) {
                        for (uint64_t slot = positions.begin(); slot < positions.end(); ++slot) {
                          table->copy_slot(old_table, slot);
                        }
                      });
    index_.visible_table_.store(table.get(), std::memory_order_release);
    index_.generation_->retired_tables.push_back(std::exchange(index_.table_, std::move(table)));
  }

  // Returns whether the batch's entries are all new and live, so that their locations are one run.
  static bool is_one_run(const Batch& batch) {
    return batch.known_entries.empty() && batch.chunk_count == 0 &&
           std::ranges::all_of(
               std::views::iota(batch.range.begin, batch.range.end),
               [&](EntryIndex index) { return make_location(*batch.indexed, index).is_live(); });
  }

  // An id that occurs twice among the new entries leaves one of its two ordinals unused.
  void insert_new_ids(Batch& batch) const {
    IndexedSegment& indexed = *batch.indexed;
    Ordinal next_ordinal = batch.first_new_ordinal;
    const bool is_run = is_one_run(batch);
    if (is_run) {
      index_.locations_.store_run(next_ordinal, batch.range.get_count(),
                                  make_location(indexed, batch.range.begin));
    }
    for (EntryIndex index = batch.range.begin; index < batch.range.end; ++index) {
      if (indexed.ordinals[index] != kNoOrdinal || is_chunk(indexed, index)) {
        continue;
      }
      const Ordinal ordinal = next_ordinal++;
      const git::ObjectId id = indexed.segment->get_table().get_id(index);
      if (!is_run) {
        store_location(ordinal, make_location(indexed, index));
      }
      indexed.ordinals[index] = index_.table_->insert(hash_id(id), ordinal, make_matcher(id));
      if (indexed.ordinals[index] != ordinal) {
        store_location(ordinal, {});
        batch.known_entries.push_back(index);
      }
    }
  }

  // Takes the entries that replace a tombstone out of `batch.known_entries`.
  void prepare_revivals(Batch& batch) {
    std::erase_if(batch.known_entries, [&](EntryIndex index) {
      const Ordinal ordinal = batch.indexed->get_ordinal(index);
      const Location current = index_.load_location(ordinal);
      const Location location = make_location(*batch.indexed, index);
      if (current.state != LocationState::tombstone || !location.is_live()) {
        return false;
      }
      index_.duplicates_[ordinal].push_back(current);

      store_location(ordinal, Location{index, batch.indexed->slot, LocationState::revived});
      revivals_.push_back(ordinal);
      return true;
    });
  }

  void publish_additions() {
    const std::scoped_lock lock(index_.catalog_mutex_);
    for (std::unique_ptr<IndexedSegment>& indexed : added_) {
      const SegmentId id = indexed->segment->get_id();
      index_.segments_.emplace(id, std::move(indexed));
    }
    index_.visible_.store(
        {index_.locations_.get_size(), static_cast<SegmentSlot>(index_.slots_.size())},
        std::memory_order_release);
  }

  void add_location(Ordinal ordinal, Location location) {
    const Location current = index_.load_location(ordinal);
    if (location.state >= current.state && removed_slots_.contains(current.slot)) {
      store_location(ordinal, location);
    } else if (takes_precedence(location, current)) {
      store_location(ordinal, location);
      index_.duplicates_[ordinal].push_back(current);
    } else {
      index_.duplicates_[ordinal].push_back(location);
    }
  }

  // Takes the removed and deleted entries of `ordinal` into account.
  void choose_location(Ordinal ordinal) {
    if (ordinal == kNoOrdinal || deletions_.contains(ordinal)) {
      return;
    }
    const Location current = index_.load_location(ordinal);
    absl::InlinedVector<Location, 2> locations;
    const auto consider = [&](Location location) {
      const auto deletion = deleted_entries_.find(SegmentSlot{location.slot});
      if (deletion != deleted_entries_.end() && deletion->second.indexes.contains(location.index)) {
        location.state = LocationState::tombstone;
      }
      if (location.state != LocationState::absent && !removed_slots_.contains(location.slot)) {
        locations.push_back(location);
      }
    };
    consider(current);
    if (const auto duplicates = index_.duplicates_.extract(ordinal)) {
      std::ranges::for_each(duplicates.mapped(), consider);
    }
    Location best{};
    if (!locations.empty()) {
      auto* const position = std::ranges::min_element(locations, takes_precedence);
      best = *position;
      locations.erase(position);
    }
    if (!locations.empty()) {
      index_.duplicates_.emplace(ordinal, std::move(locations));
    }
    if (best.is_live() || !current.is_live()) {
      store_location(ordinal, best);
    } else {
      index_.generation_->deleted_locations.emplace(ordinal, current);
      deletions_.emplace(ordinal, best);
    }
  }

  // Open readers must be able to find a deleted location before they can see the deletion.
  void publish_removals() {
    const std::shared_ptr<IndexGeneration> generation = index_.generation_;
    std::unique_lock lock(index_.catalog_mutex_);
    for (const auto& [slot, deletion] : deleted_entries_) {
      deletion.indexed->deleted_indexes |= deletion.indexes;
    }
    for (const IndexedSegment* indexed : removed_) {
      generation->retired_segments.push_back(
          std::move(index_.segments_.extract(indexed->segment->get_id()).mapped()));
    }
    lock.unlock();
    if (removed_.empty() && deletions_.empty() && generation->retired_tables.empty()) {
      return;
    }
    generation->next = std::make_shared<IndexGeneration>();
    generation->is_closed = true;
    for (const auto& [ordinal, successor] : deletions_) {
      store_location(ordinal, successor);
    }
    lock.lock();
    index_.generation_ = generation->next;
  }

  void store_location(Ordinal ordinal, Location location) const {
    index_.locations_.store(ordinal, location);
  }

  ObjectIndex& index_;
  std::vector<const IndexedSegment*> removed_;
  absl::flat_hash_set<SegmentSlot> removed_slots_;
  std::vector<std::unique_ptr<IndexedSegment>> added_;
  uint64_t added_entry_count_ = 0;
  std::vector<Batch> batches_;
  std::vector<Ordinal> revivals_;
  absl::flat_hash_map<SegmentSlot, EntryDeletion> deleted_entries_;
  // The ordinals that lose their last live entry, with the tombstone or absent location they get.
  absl::flat_hash_map<Ordinal, Location> deletions_;
};

void ObjectIndex::update(const CatalogChange& change) {
  const std::scoped_lock lock(update_mutex_);
  // Isolation keeps this thread from running an unrelated task while it holds the lock.
  tbb::this_task_arena::isolate([&] { Update(*this).run(change); });
}

}  // namespace weir::storage
