#pragma once

#include <absl/container/flat_hash_set.h>

#include "git/chunking/blob_chunker.h"
#include "storage/ingest/ingested_pack.h"
#include "storage/ingest/spool.h"
#include "storage/segment/segment_writer.h"

namespace weir::storage {

// The segments that one push is writing, and the existing objects and chunks that they rely on.
// Thread-safe.
class PushOutput {
 public:
  // `store` must outlive it.
  PushOutput(SegmentStore& store, ObjectReader existing_objects, const IngestOptions& options);

  const ObjectReader& get_existing_objects() const { return existing_objects_; }
  // Returns an empty spool on the segments' file system.
  std::unique_ptr<Spool> make_spool() const;
  // Calls `use` while no other thread writes.
  void use_writer(absl::FunctionRef<void(SegmentWriter&)> use);

  // Whether the repository has the blob `id`, with no known damage.
  bool has_intact_blob(const git::ObjectId& id) const;

  void add_dependencies(const ObjectSet& ordinals);

  // Returns whether the push may drop its bytes of the existing object `ordinal`. If not, it must
  // store them. `has_same_content` reads the existing copy; this throws if it returns false.
  bool try_reuse_object(Ordinal ordinal, absl::FunctionRef<bool()> has_same_content);

  // Encodes, on all cores, and stores the chunks of which neither the repository nor this push has
  // a readable copy.
  void add_chunks(std::span<const git::ChunkView> chunks);
  // Returns a chunker that passes its chunks to add_chunks().
  git::BlobChunker make_chunker(uint64_t blob_size);

  // These return the content of a blob whose chunks were added, and of one that was written to the
  // writer. They end the current segments.
  Bytes read_chunked_blob(const git::Manifest& manifest);
  Bytes read_batched_blob(const git::ObjectId& id);

  IngestedPack finish();

 private:
  std::vector<git::ChunkView> claim_new_chunks(std::span<const git::ChunkView> chunks);
  ObjectReader open_written_entries();

  const Path directory_;
  const std::function<void()> check_free_space_;
  const ObjectReader existing_objects_;
  CopyChecker* const copy_checker_;  // May be null.

  std::mutex mutex_;  // Guards the fields below.
  SegmentWriter writer_;
  absl::flat_hash_set<git::ObjectId> new_chunk_ids_;
  ObjectSet dependencies_;
  Replacements replacements_;
  ObjectDatabase written_entries_;  // Brought up to date by open_written_entries().
  size_t indexed_segment_count_ = 0;
};

// Whether the existing object `ordinal` is the blob that `manifest` describes.
bool has_same_content(const ObjectReader& reader, Ordinal ordinal, const git::Manifest& manifest);

[[noreturn]] void throw_hash_collision(const git::ObjectId& id);

}  // namespace weir::storage
