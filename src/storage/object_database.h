#pragma once

#include <span>

#include "storage/index/catalog_change.h"
#include "storage/index/chunk_keys.h"
#include "storage/index/segment_loader.h"
#include "storage/object_reader.h"

namespace weir::storage {

// The objects and chunks of one repository: indexes over the segments of its catalog. Thread-safe.
// Changes are serialised, and never block the lookup of an object.
//
// An id may be in several segments. A live entry takes precedence over a tombstone, whatever the
// order in which their segments were added.
class ObjectDatabase {
 public:
  explicit ObjectDatabase(git::HashAlgorithm algorithm, ChunkIndexOptions chunk_options = {});

  // Lets the database close the segments that hold only chunks. Call it before adding any.
  void set_loader(std::weak_ptr<SegmentLoader> loader);

  // Takes locks and reference counts: call it once for a request, not once for an object.
  ObjectReader open_reader() const;

  // Returns the DuplicateFinder for the segments of this database. It may outlive the database.
  DuplicateFinder make_duplicate_finder() const;

  // Makes the added objects visible, all at once and after their chunks. An object that is in a
  // removed and an added segment is visible throughout, and keeps its ordinal. Readers that are
  // already open keep what is removed or deleted. Large changes use all cores. If it throws, as
  // for a table that cannot be read, the catalog is unchanged.
  void apply_change(const CatalogChange& change);
  void add_segments(std::span<const SegmentPointer> segments) { apply_change({.added = segments}); }
  void replace_segments(std::span<const SegmentId> removed, std::span<const SegmentPointer> added,
                        std::span<const DeletedEntries> deleted = {}) {
    apply_change({.removed = removed, .added = added, .deleted = deleted});
  }

  // Whether segment `id` holds only chunks and all are indexed, so that a change need not open it.
  bool covers_segment(const SegmentId& id);
  // Indexes the chunks of a segment that the next change adds, so that it can be closed meanwhile.
  void prepare_segment(const Segment& segment);

  // Background work on the chunk index. The first saves its recent part if that is due. The second
  // indexes some of the segments that were added unopened, and returns whether others remain.
  // Both throw io_failure or unavailable.
  void save_chunk_index();
  bool index_more_segments();
  size_t count_unindexed_segments() const;

  // Whether any reader is open.
  bool has_readers() const;
  // Whether an open reader may need the removed segment `id`, which this node has never opened.
  bool is_needed_from_peers(const SegmentId& id) const;

 private:
  std::unique_ptr<std::mutex> change_mutex_ = std::make_unique<std::mutex>();
  std::shared_ptr<ObjectIndex> objects_;
  std::shared_ptr<ChunkIndex> chunks_;
};

}  // namespace weir::storage
