// The changes of ChunkIndex. Its lookups are in chunk_lookup.cpp.

#include "storage/index/chunk_index.h"

#include <spdlog/spdlog.h>

#include "platform/threads.h"
#include "util/error.h"

namespace weir::storage {
namespace {

// The tables of 1.5 TB of chunks. The node's cache budget applies too.
constexpr uint64_t kOpenSegmentCacheBytes = 256 * kMebibyte;
constexpr size_t kMaxParallelLoadCount = 16;
constexpr size_t kSegmentsPerIndexingStep = 256;
// While many segments are indexed, keys are saved in batches of this many times the usual size.
constexpr size_t kBulkSaveFactor = 8;

}  // namespace

ChunkIndex::ChunkIndex(ChunkIndexOptions options)
    : keys_(std::move(options)), open_segments_(kOpenSegmentCacheBytes, /*shard_count=*/1) {}

void ChunkIndex::load_once() {
  std::call_once(loaded_, [this] {
    std::vector<SegmentNumber> repeated_numbers;
    const std::vector<ChunkSegmentRecord> records = keys_.load();
    std::unique_lock lock(mutex_);
    for (const ChunkSegmentRecord& record : records) {
      if (catalog_.find_segment(record.id)) {
        repeated_numbers.push_back(record.number);
      } else {
        catalog_.set_indexed(catalog_.get_or_create_segment(record.id), record);
      }
    }
    lock.unlock();
    for (const SegmentNumber number : repeated_numbers) {
      keys_.remove_segment(number);
    }
  });
}

void ChunkIndex::set_loader(std::weak_ptr<SegmentLoader> loader) {
  const std::scoped_lock lock(mutex_);
  loader_ = std::move(loader);
}

std::shared_ptr<SegmentLoader> ChunkIndex::find_loader() const {
  const std::shared_lock lock(mutex_);
  return loader_.lock();
}

std::shared_ptr<SegmentLoader> ChunkIndex::get_loader() const {
  if (std::shared_ptr<SegmentLoader> loader = find_loader()) {
    return loader;
  }
  throw Error(ErrorCode::unavailable, "the repository has been closed");
}

std::shared_ptr<const ChunkGeneration> ChunkIndex::get_generation() const {
  const std::shared_lock lock(mutex_);
  return catalog_.get_generation();
}

std::optional<ChunkSegment> ChunkIndex::find_segment(const SegmentId& id) const {
  const std::shared_lock lock(mutex_);
  const ChunkSegmentPointer segment = catalog_.find_segment(id);
  return segment && segment->is_in_catalog ? std::optional(*segment) : std::nullopt;
}

std::optional<ChunkSegment> ChunkIndex::find_indexed_segment(const SegmentId& id) {
  index_segments({&id, 1});
  return find_segment(id);
}

bool ChunkIndex::is_needed_from_peers(const SegmentId& id) const {
  const std::shared_lock lock(mutex_);
  return catalog_.is_needed_from_peers(id);
}

bool ChunkIndex::is_empty() const {
  const std::shared_lock lock(mutex_);
  return catalog_.get_segment_count() == 0;
}

size_t ChunkIndex::count_unindexed_segments() const {
  const std::shared_lock lock(mutex_);
  return catalog_.get_unindexed_ids().size();
}

bool ChunkIndex::covers_segment(const SegmentId& id) {
  load_once();
  const std::shared_lock lock(mutex_);
  const ChunkSegmentPointer segment = catalog_.find_segment(id);
  return segment && segment->number != 0 && !segment->has_other_entries;
}

void ChunkIndex::prepare_segment(const Segment& segment) {
  if (segment.get_table().get_chunk_count() == 0) {
    return;
  }
  load_once();
  std::unique_lock lock(mutex_);
  const ChunkSegmentPointer indexed = catalog_.get_or_create_segment(segment.get_id());
  lock.unlock();
  index_table(indexed, segment.get_table());
  try {
    keys_.save_if_due(kBulkSaveFactor);
  } catch (const Error& error) {
    spdlog::warn("recent chunks stay in memory: {}", error.what());
  }
}

void ChunkIndex::index_table(const ChunkSegmentPointer& segment, const EntryTable& table) {
  // The number changes only with this lock.
  const std::scoped_lock index_lock(index_mutex_);
  if (segment->number != 0) {
    return;
  }
  const ChunkSegmentRecord record = keys_.add_segment(table);
  const std::scoped_lock lock(mutex_);
  catalog_.set_indexed(segment, record);
}

std::vector<SegmentId> ChunkIndex::add_segments(const CatalogChange& change) {
  load_once();
  for (const SegmentPointer& file : change.added) {
    prepare_segment(*file);
  }
  absl::flat_hash_map<SegmentId, const Roaring*> deleted_indexes;
  for (const DeletedEntries& entries : change.deleted) {
    deleted_indexes[entries.segment_id] = &entries.indexes;
  }
  std::vector<SegmentId> new_ids;
  const auto add_segment = [&](const SegmentId& id) -> ChunkSegment& {
    const ChunkSegmentPointer known = catalog_.find_segment(id);
    const bool is_new = !known || !known->is_in_catalog;
    if (is_new) {
      new_ids.push_back(id);
    }
    ChunkSegment& segment = catalog_.add_segment(id);
    if (const auto deleted = deleted_indexes.find(id); is_new && deleted != deleted_indexes.end()) {
      segment.deleted_indexes = *deleted->second;
    }
    return segment;
  };

  const std::scoped_lock lock(mutex_);
  std::ranges::for_each(change.added_unopened, add_segment);
  for (const SegmentPointer& file : change.added) {
    if (file->get_table().get_chunk_count() == 0) {
      continue;
    }
    ChunkSegment& segment = add_segment(file->get_id());
    if (segment.has_other_entries || loader_.expired()) {
      segment.pinned = file;
    } else if (!file->is_synced()) {
      segment.pinned = file;
      unsynced_segments_.push_back(catalog_.find_segment(segment.id));
    }
  }
  return new_ids;
}

void ChunkIndex::remove_entries(const CatalogChange& change) {
  // Open readers may still need these files, which the cleaner may remove from now on.
  std::vector<SegmentPointer> files;
  for (const SegmentId& id : change.removed) {
    const std::optional<ChunkSegment> segment = find_segment(id);
    files.push_back(!segment          ? nullptr
                    : segment->pinned ? segment->pinned
                                      : get_loader()->find_local_segment(id));
  }

  const std::scoped_lock index_lock(index_mutex_);
  std::unique_lock lock(mutex_);
  for (const DeletedEntries& entries : change.deleted) {
    if (const ChunkSegmentPointer segment = catalog_.find_segment(entries.segment_id);
        segment && segment->is_in_catalog) {
      catalog_.delete_entries(segment, entries.indexes);
    }
  }
  for (size_t index = 0; index < files.size(); ++index) {
    if (const ChunkSegmentPointer segment = catalog_.find_segment(change.removed[index]);
        segment && segment->is_in_catalog) {
      catalog_.remove_segment(segment, files[index]);
      open_segments_.erase(segment->id);
    }
  }
  catalog_.end_generation();
  std::erase_if(unsynced_segments_, [](const ChunkSegmentPointer& segment) {
    if (segment->pinned && segment->pinned->is_synced()) {
      segment->pinned.reset();
    }
    return !segment->pinned;
  });
  const std::vector<SegmentNumber> unused_numbers = catalog_.erase_unused_segments();
  lock.unlock();
  for (const SegmentNumber number : unused_numbers) {
    keys_.remove_segment(number);
  }
}

void ChunkIndex::save_keys() {
  load_once();
  keys_.save_if_due();
}

bool ChunkIndex::index_more_segments() {
  load_once();
  keys_.save_if_due(kBulkSaveFactor);
  index_segments(list_unindexed_ids(kSegmentsPerIndexingStep));
  return count_unindexed_segments() > 0;
}

std::vector<SegmentId> ChunkIndex::list_unindexed_ids(size_t max_count) const {
  const std::shared_lock lock(mutex_);
  const auto& ids = catalog_.get_unindexed_ids();
  std::vector<SegmentId> some_ids(std::min(ids.size(), max_count));
  std::copy_n(ids.begin(), some_ids.size(), some_ids.begin());
  return some_ids;
}

// A segment that cannot be loaded does not hold up the others.
void ChunkIndex::index_segments(std::span<const SegmentId> ids) {
  std::shared_lock lock(mutex_);
  const std::shared_ptr<const ChunkGeneration> generation = catalog_.get_generation();
  std::vector<ChunkSegmentPointer> segments;
  for (const SegmentId& id : ids) {
    if (catalog_.get_unindexed_ids().contains(id)) {
      segments.push_back(catalog_.find_segment(id));
    }
  }
  lock.unlock();
  std::once_flag first_failure;
  std::exception_ptr first_error;
  run_on_threads(segments.size(), kMaxParallelLoadCount, [&](size_t index) {
    try {
      index_table(segments[index], open_file(segments[index], *generation)->get_table());
    } catch (const Error&) {
      if (find_segment(segments[index]->id)) {
        std::call_once(first_failure, [&] { first_error = std::current_exception(); });
      }
    }
  });
  if (first_error) {
    std::rethrow_exception(first_error);
  }
}

bool ChunkIndex::index_changed_segments(const ChunkGeneration& generation) {
  std::shared_lock lock(mutex_);
  const std::vector<ChunkSegmentPointer> segments =
      ChunkCatalog::list_changed_unindexed(generation);
  lock.unlock();
  run_on_threads(segments.size(), kMaxParallelLoadCount, [&](size_t index) {
    index_table(segments[index], open_file(segments[index], generation)->get_table());
  });
  return !segments.empty();
}

// Before any key is removed, lookups must stop treating a miss as proof that a chunk is absent.
void ChunkIndex::discard_keys(uint64_t discard_count, const Error& cause) {
  const std::scoped_lock index_lock(index_mutex_);
  {
    const std::scoped_lock lock(mutex_);
    if (discard_count != discard_count_) {
      return;
    }
    catalog_.set_all_unindexed();
    ++discard_count_;
  }
  spdlog::warn("the chunk index will be rebuilt: {}", cause.what());
  keys_.clear();
}

}  // namespace weir::storage
