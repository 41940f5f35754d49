#include "storage/object_database.h"

#include "storage/index/chunk_index.h"
#include "storage/index/object_index.h"

namespace weir::storage {

ObjectDatabase::ObjectDatabase(git::HashAlgorithm algorithm, ChunkIndexOptions chunk_options)
    : objects_(std::make_shared<ObjectIndex>(algorithm)),
      chunks_(std::make_shared<ChunkIndex>(std::move(chunk_options))) {}

void ObjectDatabase::set_loader(std::weak_ptr<SegmentLoader> loader) {
  chunks_->set_loader(std::move(loader));
}

ObjectReader ObjectDatabase::open_reader() const {
  return {objects_, chunks_};
}

DuplicateFinder ObjectDatabase::make_duplicate_finder() const {
  // The indexes own the segments, which own the result.
  return [weak_objects = std::weak_ptr(objects_), weak_chunks = std::weak_ptr(chunks_)](
             const Segment& segment, EntryIndex index, DuplicateVisitor visit) {
    const std::shared_ptr<ObjectIndex> objects = weak_objects.lock();
    const std::shared_ptr<ChunkIndex> chunks = weak_chunks.lock();
    if (!objects || !chunks) {
      return false;
    }
    if (const std::shared_ptr<SegmentLoader> loader = chunks->find_loader()) {
      loader->apply_segment_removal(segment.get_id());
    }
    const ObjectReader reader(objects, chunks);
    const git::ObjectId id = segment.get_table().get_id(index);
    const std::optional<Ordinal> ordinal = segment.get_table().get_kind(index) == EntryKind::chunk
                                               ? reader.find_chunk(id)
                                               : reader.find(id);
    return ordinal &&
           std::ranges::any_of(reader.list_copies(*ordinal), [&](const EntryLocation& copy) {
             return visit(*copy.segment, copy.index);
           });
  };
}

void ObjectDatabase::apply_change(const CatalogChange& change) {
  const std::scoped_lock lock(*change_mutex_);
  const std::vector<SegmentId> new_ids = chunks_->add_segments(change);
  try {
    objects_->update(change);
  } catch (...) {
    // The next change starts from the same catalog, so it would never remove these.
    chunks_->remove_entries({.removed = new_ids});
    throw;
  }
  chunks_->remove_entries(change);
}

bool ObjectDatabase::covers_segment(const SegmentId& id) {
  return chunks_->covers_segment(id);
}

void ObjectDatabase::prepare_segment(const Segment& segment) {
  chunks_->prepare_segment(segment);
}

void ObjectDatabase::save_chunk_index() {
  chunks_->save_keys();
}

bool ObjectDatabase::index_more_segments() {
  return chunks_->index_more_segments();
}

bool ObjectDatabase::has_readers() const {
  // The index and this expression own it. A reader owns it directly or through its predecessors.
  return objects_->get_generation().use_count() > 2;
}

bool ObjectDatabase::is_needed_from_peers(const SegmentId& id) const {
  return chunks_->is_needed_from_peers(id);
}

size_t ObjectDatabase::count_unindexed_segments() const {
  return chunks_->count_unindexed_segments();
}

}  // namespace weir::storage
