#pragma once

#include <span>

#include "storage/segment/segment.h"

namespace weir::storage {

// How an ObjectDatabase reaches the segments of its catalog that it does not keep open.
// Thread-safe. The calls block, and the database holds no lock during them.
class SegmentLoader {
 public:
  virtual ~SegmentLoader() = default;

  // Returns null unless this node has a readable file.
  virtual SegmentPointer find_local_segment(const SegmentId& id) = 0;

  // Downloads the tail if need be. Throws unavailable.
  virtual SegmentPointer load_segment(const SegmentId& id) = 0;

  // Asks another node for segments that hold those of `chunk_ids` that exist. On return the
  // database has a catalog that is at least as recent as the answer. Throws unavailable.
  virtual std::vector<SegmentId> find_chunk_segments(std::span<const git::ObjectId> chunk_ids) = 0;

  // Called after a failed read of segment `id`. If a merge has replaced it, this gives the database
  // the replacement. Throws unavailable.
  virtual void apply_segment_removal(const SegmentId& /*id*/) {}
};

}  // namespace weir::storage
