// Storing again what a push relies on, after garbage collection has deleted it.

#pragma once

#include "storage/ingest/ingest_options.h"
#include "storage/object_reader.h"
#include "storage/segment/segment_store.h"

namespace weir::storage {

struct CopiedDependencies {
  std::vector<SegmentPointer> segments;  // Staged.
  // The dependencies that were not deleted, and what `segments` rely on.
  ObjectSet dependencies;
};

// Copies from `old_reader` each of `dependencies`, and of the objects and chunks that they reach,
// that `current_reader` lacks. Throws what a read throws, and then leaves no staged file.
CopiedDependencies copy_deleted_dependencies(SegmentStore& store, const ObjectReader& old_reader,
                                             const ObjectReader& current_reader,
                                             const ObjectSet& dependencies,
                                             const IngestOptions& options);

}  // namespace weir::storage
