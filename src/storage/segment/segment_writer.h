#pragma once

#include <functional>

#include "storage/segment/segment_store.h"

namespace weir::storage {

struct SegmentWriterOptions {
  uint64_t epoch = 0;
  // A segment ends at the first boundary between delta families past this size.
  uint64_t target_segment_bytes = 256 * kMebibyte;
  // Optional. Receives each staged segment as soon as it is complete.
  std::function<void(const SegmentPointer&)> on_segment;
  std::optional<PushNonce> push_nonce;  // Set if the objects are new to the repository.
  // Optional. Called before every few MiB of entries, and may throw.
  std::function<void()> check_free_space;
};

// What the table records about an object or a chunk.
struct EntryDescription {
  git::ObjectId id;
  git::ObjectType type = git::ObjectType::blob;
  uint64_t content_size = 0;
};

// Writes entries to a series of staged segments. The caller adds blobs, then history,
// then tombstones; going back to an earlier region starts a new segment. Chunks go to segments of
// their own, which a node need not keep open. Not thread-safe.
class SegmentWriter {
 public:
  // `store` must outlive the writer.
  SegmentWriter(SegmentStore& store, SegmentWriterOptions options);
  ~SegmentWriter();

  // Adds an entry that is not a delta, with its stored bytes. It starts a family.
  EntryIndex add_entry(const EntryDescription& description, EntryKind kind, ByteView stored_bytes);
  // Adds a delta to the current family. `base_index` was returned for an entry of that family.
  EntryIndex add_delta(const EntryDescription& description, EntryIndex base_index,
                       uint64_t delta_size, ByteView zlib_stream);

  // The bytes of the entries in the segment in progress that is not for chunks.
  uint64_t get_open_segment_bytes() const;

  // Completes the segments in progress, and returns all segments so far.
  const std::vector<SegmentPointer>& flush();

 private:
  struct OpenSegment;

  SegmentId generate_id(EntryKind kind) const;
  void count_written_bytes(uint64_t size_bytes);
  void complete_segment(std::unique_ptr<OpenSegment>& open_segment);

  SegmentStore& store_;
  const SegmentWriterOptions options_;
  std::unique_ptr<OpenSegment> chunks_;
  std::unique_ptr<OpenSegment> current_;  // For every other kind.
  Bytes delta_entry_;                     // Scratch space.
  std::vector<SegmentPointer> segments_;
  uint64_t unchecked_bytes_ = 0;  // Since the last check of the free space.
};

}  // namespace weir::storage
