// Finds chunks by id, in memory that does not grow with their number. The keys are on disk, and the
// segments that hold only chunks are opened on demand.
//
// Safety argument. A hit is confirmed against the segment's own table, so a stale or false key
// finds nothing. A miss is final only if every segment of the catalog was indexed throughout the
// lookup. Otherwise another node is asked. A damaged store throws, is discarded, and so leaves its
// segments unindexed.

#pragma once

#include "storage/index/catalog_change.h"
#include "storage/index/chunk_catalog.h"
#include "storage/index/chunk_keys.h"
#include "storage/index/segment_loader.h"
#include "storage/segment/entry_location.h"

namespace weir::storage {

// Thread-safe, but the calls that change the catalog must not overlap. Lock order: `index_mutex_`,
// the locks of `keys_`, `mutex_`.
class ChunkIndex {
 public:
  using Ordinals = std::vector<std::optional<Ordinal>>;

  explicit ChunkIndex(ChunkIndexOptions options);

  // Without a loader, every segment stays open.
  void set_loader(std::weak_ptr<SegmentLoader> loader);
  // Returns null if there is none.
  std::shared_ptr<SegmentLoader> find_loader() const;

  std::shared_ptr<const ChunkGeneration> get_generation() const;

  // Throws unavailable if a miss is not final and no other node answers.
  Ordinals find_chunks(std::span<const git::ObjectId> ids, const ChunkGeneration& generation);
  // Returns every visible entry of chunk `id` in the indexed segments.
  std::vector<Ordinal> list_copies(const git::ObjectId& id, const ChunkGeneration& generation);
  // Returns a segment for each of `ids` that is live. It asks no other node.
  std::vector<SegmentId> list_holding_segments(std::span<const git::ObjectId> ids);

  bool is_visible(Ordinal ordinal, const ChunkGeneration& generation) const;
  // Also returns a deleted entry of a present segment. Throws expired.
  EntryLocation locate(Ordinal ordinal, const ChunkGeneration& generation);

  // Returns a copy, or nullopt unless the catalog has the segment and it holds chunks.
  std::optional<ChunkSegment> find_segment(const SegmentId& id) const;
  // The same, after indexing the segment if that has not happened.
  std::optional<ChunkSegment> find_indexed_segment(const SegmentId& id);
  // Returns null where find_segment() returns nullopt.
  SegmentPointer open_segment(const SegmentId& id);

  // Whether a reader may still need the removed segment `id`, of which this node had no file.
  bool is_needed_from_peers(const SegmentId& id) const;
  bool is_empty() const;
  size_t count_unindexed_segments() const;

  // Whether the index has the chunks of segment `id`, and they are all that it holds.
  bool covers_segment(const SegmentId& id);
  // Indexes the chunks of a segment ahead of add_segments().
  void prepare_segment(const Segment& segment);

  // The two halves of a change. The objects change between them, so that a visible manifest always
  // has its chunks. The first returns the ids of the segments that the catalog did not have.
  std::vector<SegmentId> add_segments(const CatalogChange& change);
  void remove_entries(const CatalogChange& change);

  // Saves recent keys if that is due.
  void save_keys();
  // Indexes some unindexed segments, and returns whether others remain.
  bool index_more_segments();

 private:
  struct LocalResult {
    std::vector<git::ObjectId> missing_ids;
    bool is_final = false;
  };
  struct Hit {
    ChunkSegmentPointer segment;
    EntryIndex index = 0;
    SegmentPointer file;
  };

  void load_once();
  std::shared_ptr<SegmentLoader> get_loader() const;
  // Fills the empty elements of `ordinals` from the keys on this node.
  LocalResult find_locally(std::span<const git::ObjectId> ids, const ChunkGeneration& generation,
                           Ordinals& ordinals);
  std::optional<Hit> find_hit(const git::ObjectId& id, const ChunkGeneration& generation);
  // Returns the visible entries whose keys match `id`, unconfirmed and with no `file`.
  std::vector<Hit> list_candidates(const git::ObjectId& id, const ChunkGeneration& generation);
  void discard_keys(uint64_t discard_count, const Error& cause);
  std::vector<SegmentId> list_unindexed_ids(size_t max_count) const;
  void index_segments(std::span<const SegmentId> ids);
  // Returns whether there were any such segments.
  bool index_changed_segments(const ChunkGeneration& generation);
  // The caller holds a generation that sees `segment`, or is about to add it.
  void index_table(const ChunkSegmentPointer& segment, const EntryTable& table);
  SegmentPointer open_file(const ChunkSegmentPointer& segment, const ChunkGeneration& generation);

  std::once_flag loaded_;
  ChunkKeys keys_;
  // Makes a change of `keys_` and the matching change of `catalog_` one step.
  std::mutex index_mutex_;
  // By ChunkSegment::id. An element keeps its file, so a removed segment must not be here.
  LruCache<SegmentId, SegmentPointer> open_segments_;

  mutable std::shared_mutex mutex_;  // Guards the fields below.
  ChunkCatalog catalog_;
  std::weak_ptr<SegmentLoader> loader_;
  uint64_t discard_count_ = 0;
  std::vector<ChunkSegmentPointer> unsynced_segments_;  // Pinned until their files are durable.
};

}  // namespace weir::storage
