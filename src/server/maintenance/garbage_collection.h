// Finds and deletes the objects that no root reaches (docs/operators/retention.md). It writes no
// segment, so it needs no disk space; space_reclaimer.h frees the bytes afterwards.
//
// Safety argument. The mark reads one state of the log while pushes go on, and these may come to
// need what it found unreached. BeginSweep then stops all additions of roots and segments, and the
// mark is extended by everything that was added in between. DeleteEntries names every copy of each
// object that is still unreached, so what remains is closed under references. A push that was
// verified earlier and arrives later has a stale epoch, and is verified again. If the collector
// dies at any point, the next leader aborts the sweep.

#pragma once

#include <stop_token>

#include "server/repository/repository.h"
#include "util/error.h"

namespace weir::server {

struct CollectionResult {
  uint64_t live_object_count = 0;
  uint64_t deleted_object_count = 0;  // With chunks.
  bool has_marked_chunks = false;     // Whether it read the manifest of every large blob.
  // Why it could not mark chunks, such as a lost manifest. It has then deleted only objects.
  std::optional<Error> chunk_mark_error;
};

// What one cycle lets the next skip. It is valid while the repository stays in `epoch`.
struct CollectionCheckpoint {
  struct Upload {
    replication::SegmentRecord segment;
    bool may_have_unreferenced_chunks = false;  // They die when its protection ends.
  };

  replication::Epoch epoch = 0;
  storage::ObjectSet roots;
  // Every object of the segments up to `segment_index` is in `live_objects`.
  storage::ObjectSet live_objects;
  uint64_t segment_index = 0;
  std::vector<Upload> recent_uploads;  // Among those segments.
  bool may_have_dead_chunks = true;
};

// Runs one cycle, and updates `checkpoint` if it succeeds. Unless an object has become unreachable,
// it looks only at the segments that are new since the checkpoint. Without a checkpoint it marks
// all objects, but chunks only if the log has no mark of them. `before_sweep` is called once,
// just before pushes are held; a merge that is in progress after it fails.
// Throws conflict, and deletes nothing, if another node's collection got in the way.
CollectionResult collect_garbage(Repository& repository, CollectionCheckpoint& checkpoint,
                                 absl::FunctionRef<void()> before_sweep,
                                 const std::stop_token& stop_token);

}  // namespace weir::server
