#pragma once

#include "storage/ingest/ingest_options.h"
#include "storage/object_database.h"
#include "storage/segment/segment_store.h"

namespace weir::storage {

// What a push has stored again, because the existing copy was unreadable.
struct Replacements {
  std::vector<git::ObjectId> object_ids;
  std::vector<git::ObjectId> chunk_ids;

  bool is_empty() const { return object_ids.empty() && chunk_ids.empty(); }
};

// The verified content of one push, in staged segments. Committing all of them together keeps the
// closure invariant, provided that the repository's epoch is still that of the verification.
// Dropping it removes the segments that were not made durable. Not thread-safe.
class IngestedPack {
 public:
  // `dependencies` are the existing objects and chunks that the segments rely on.
  IngestedPack(ObjectReader reader, std::vector<SegmentPointer> segments, ObjectSet dependencies,
               Replacements replacements = {});

  // Empty if the push held nothing new.
  const std::vector<SegmentPointer>& get_segments() const { return segments_; }
  // Lookups prefer the older entry, so the commit must also delete the unreadable ones.
  const Replacements& get_replacements() const { return replacements_; }

  // These see the pushed objects and the existing ones, to check ref updates before the commit.
  // An object that they find has its whole closure present.
  std::optional<git::ObjectType> find_type(const git::ObjectId& id) const;
  // Throws expired or not_found.
  uint64_t get_size(const git::ObjectId& id) const;
  // Throws expired, not_found, or limit_exceeded past kMaxBufferedObjectBytes.
  ContentPointer read_content(const git::ObjectId& id) const;

  // After an epoch change, before revalidate(): adds segments with the dependencies that `reader`
  // lacks, read from the earlier snapshot. It adds none if one of them is unreadable there, or
  // after release_segments(), when no segments show the caller that the replacements are committed.
  void restore_dependencies(SegmentStore& store, const ObjectReader& reader,
                            const IngestOptions& options);

  // After an epoch change: checks that everything the push relies on is present for `reader`. The
  // caller then checks its ref tips again with find_type().
  // Throws conflict, naming an object, if garbage collection deleted a dependency.
  void revalidate(ObjectReader reader);

  // For segments that were committed ahead of the ref updates: their objects now count as existing.
  // Call revalidate() next.
  void release_segments();

 private:
  ObjectReader index_segments() const;

  ObjectReader existing_objects_;
  std::vector<SegmentPointer> segments_;
  ObjectSet dependencies_;
  Replacements replacements_;
  ObjectReader pushed_objects_;
  bool has_released_segments_ = false;
};

// Reads one pack from `input`, to its trailer, and verifies it against the objects of `reader`:
// hashes, object syntax, that every reference of a new object exists with the right type, and that
// no existing id gets different content. Thin packs are accepted. Objects that already exist are
// left out, unless a new delta needs them as its base. Large packs use all cores.
//
// Throws invalid_input or limit_exceeded, naming the cause, and leaves no staged file behind.
IngestedPack ingest_pack(SegmentStore& store, const ObjectReader& reader, Source& input,
                         const IngestOptions& options);

}  // namespace weir::storage
