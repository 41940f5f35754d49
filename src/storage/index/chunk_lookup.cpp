// The lookups of ChunkIndex.

#include <algorithm>

#include "storage/index/chunk_index.h"
#include "util/error.h"

namespace weir::storage {
namespace {

// Up to this many unindexed segments are indexed by the lookup that needs them.
constexpr size_t kMaxInlineSegmentCount = 16;
// A further round follows a merge or the discovery of damage.
constexpr int kMaxLookupRoundCount = 6;

bool holds_chunk(const Segment& segment, EntryIndex index, const git::ObjectId& id) {
  const EntryTable& table = segment.get_table();
  return index < table.get_info().entry_count && table.get_kind(index) == EntryKind::chunk &&
         table.get_id(index) == id;
}

[[noreturn]] void throw_incomplete() {
  throw Error(ErrorCode::unavailable, "this node has not indexed all chunks yet");
}

}  // namespace

ChunkIndex::Ordinals ChunkIndex::find_chunks(std::span<const git::ObjectId> ids,
                                             const ChunkGeneration& generation) {
  Ordinals ordinals(ids.size());
  for (int round = 0; round < kMaxLookupRoundCount; ++round) {
    const LocalResult result = find_locally(ids, generation, ordinals);
    if (result.missing_ids.empty()) {
      return ordinals;
    }
    bool is_absent_now = result.is_final;
    if (!is_absent_now) {
      std::vector<SegmentId> segment_ids = list_unindexed_ids(kMaxInlineSegmentCount + 1);
      if (segment_ids.size() > kMaxInlineSegmentCount) {
        segment_ids = get_loader()->find_chunk_segments(result.missing_ids);
        is_absent_now = segment_ids.empty();
      }
      index_segments(segment_ids);
    }
    // The reader still sees what has been removed since it was opened.
    if (is_absent_now && !index_changed_segments(generation)) {
      return ordinals;
    }
  }
  throw_incomplete();
}

std::vector<SegmentId> ChunkIndex::list_holding_segments(std::span<const git::ObjectId> ids) {
  const std::shared_ptr<const ChunkGeneration> generation = get_generation();
  Ordinals ordinals(ids.size());
  const LocalResult result = find_locally(ids, *generation, ordinals);
  if (!result.missing_ids.empty() && !result.is_final) {
    throw_incomplete();
  }
  absl::flat_hash_set<SegmentId> segment_ids;
  const std::shared_lock lock(mutex_);
  for (const std::optional<Ordinal>& ordinal : ordinals) {
    if (ordinal) {
      segment_ids.insert(catalog_.find_by_ordinal(*ordinal)->id);
    }
  }
  return {segment_ids.begin(), segment_ids.end()};
}

ChunkIndex::LocalResult ChunkIndex::find_locally(std::span<const git::ObjectId> ids,
                                                 const ChunkGeneration& generation,
                                                 Ordinals& ordinals) {
  load_once();
  std::shared_lock lock(mutex_);
  const uint64_t discard_count = discard_count_;
  LocalResult result{.is_final = catalog_.get_unindexed_ids().empty()};
  lock.unlock();

  std::optional<Hit> hit;
  for (size_t index = 0; index < ids.size(); ++index) {
    if (ordinals[index]) {
      continue;
    }
    // The chunks of a blob were mostly stored in its order, which saves most reads of keys.
    if (hit && holds_chunk(*hit->file, ++hit->index, ids[index])) {
      lock.lock();
      if (ChunkCatalog::is_live(*hit->segment, hit->index)) {
        ordinals[index] = hit->segment->first_ordinal + hit->index;
      }
      lock.unlock();
    }
    if (!ordinals[index]) {
      hit = find_hit(ids[index], generation);
      if (hit) {
        ordinals[index] = hit->segment->first_ordinal + hit->index;
      } else {
        result.missing_ids.push_back(ids[index]);
      }
    }
  }
  lock.lock();
  result.is_final = result.is_final && discard_count == discard_count_;
  return result;
}

std::optional<ChunkIndex::Hit> ChunkIndex::find_hit(const git::ObjectId& id,
                                                    const ChunkGeneration& generation) {
  for (Hit& candidate : list_candidates(id, generation)) {
    candidate.file = open_file(candidate.segment, generation);
    if (holds_chunk(*candidate.file, candidate.index, id)) {
      return std::move(candidate);
    }
  }
  return std::nullopt;
}

std::vector<Ordinal> ChunkIndex::list_copies(const git::ObjectId& id,
                                             const ChunkGeneration& generation) {
  load_once();
  std::vector<Ordinal> copies;
  for (const Hit& candidate : list_candidates(id, generation)) {
    if (holds_chunk(*open_file(candidate.segment, generation), candidate.index, id)) {
      copies.push_back(candidate.segment->first_ordinal + candidate.index);
    }
  }
  return copies;
}

// A live entry comes before one that only this reader still sees, and then the oldest.
std::vector<ChunkIndex::Hit> ChunkIndex::list_candidates(const git::ObjectId& id,
                                                         const ChunkGeneration& generation) {
  std::shared_lock lock(mutex_);
  const uint64_t discard_count = discard_count_;
  lock.unlock();
  std::vector<ChunkKey> keys;
  try {
    keys = keys_.find_keys(id);
  } catch (const Error& error) {
    discard_keys(discard_count, error);
  }

  std::vector<Hit> candidates;
  lock.lock();
  for (const ChunkKey& key : keys) {
    ChunkSegmentPointer segment = catalog_.find_by_number(key.segment_number);
    if (segment && ChunkCatalog::is_visible(*segment, key.entry_index, generation)) {
      candidates.push_back({std::move(segment), key.entry_index});
    }
  }
  std::ranges::sort(candidates, {}, [](const Hit& hit) {
    return std::tuple(!ChunkCatalog::is_live(*hit.segment, hit.index), hit.segment->number,
                      hit.index);
  });
  return candidates;
}

bool ChunkIndex::is_visible(Ordinal ordinal, const ChunkGeneration& generation) const {
  const std::shared_lock lock(mutex_);
  const ChunkSegmentPointer segment = catalog_.find_by_ordinal(ordinal);
  return segment &&
         ChunkCatalog::is_visible(*segment, ordinal - segment->first_ordinal, generation);
}

EntryLocation ChunkIndex::locate(Ordinal ordinal, const ChunkGeneration& generation) {
  std::shared_lock lock(mutex_);
  const ChunkSegmentPointer segment = catalog_.find_by_ordinal(ordinal);
  if (!segment ||
      (!segment->is_in_catalog &&
       !ChunkCatalog::is_visible(*segment, ordinal - segment->first_ordinal, generation))) {
    throw Error(ErrorCode::expired, "the chunk with ordinal {} was moved or deleted", ordinal);
  }
  lock.unlock();
  SegmentPointer file = open_file(segment, generation);
  return {file.get(), ordinal - segment->first_ordinal, std::move(file)};
}

SegmentPointer ChunkIndex::open_segment(const SegmentId& id) {
  std::shared_lock lock(mutex_);
  const ChunkSegmentPointer segment = catalog_.find_segment(id);
  if (!segment || !segment->is_in_catalog) {
    return nullptr;
  }
  const std::shared_ptr<const ChunkGeneration> generation = catalog_.get_generation();
  lock.unlock();
  return open_file(segment, *generation);
}

SegmentPointer ChunkIndex::open_file(const ChunkSegmentPointer& segment,
                                     const ChunkGeneration& generation) {
  if (const auto cached = open_segments_.find(segment->id)) {
    return *cached;
  }
  {
    const std::shared_lock lock(mutex_);
    if (SegmentPointer file = segment->is_in_catalog
                                  ? segment->pinned
                                  : ChunkCatalog::find_retained_file(*segment, generation)) {
      return file;
    }
  }
  SegmentPointer file = get_loader()->load_segment(segment->id);
  // The lock keeps remove_entries() from passing between the test and the insertion.
  const std::shared_lock lock(mutex_);
  if (segment->is_in_catalog) {
    const SegmentInfo& info = file->get_info();
    open_segments_.insert(segment->id, std::make_shared<SegmentPointer>(file),
                          sizeof(Segment) + info.size - info.table_offset);
  }
  return file;
}

}  // namespace weir::storage
