#include "server/maintenance/garbage_collection.h"

#include <spdlog/spdlog.h>

#include <map>

#include "replication/model/entry_deletions.h"
#include "replication/model/retention.h"
#include "server/maintenance/entry_deletion.h"
#include "server/maintenance/live_set.h"
#include "server/maintenance/replacement_bases.h"

namespace weir::server {
namespace {

using storage::ObjectSet;
using storage::SegmentId;

// Returns an empty set if a merge has replaced the segment since the snapshot's state. Its
// replacement is then among the segments of a later state.
ObjectSet list_unless_replaced(absl::FunctionRef<ObjectSet()> list_entries) {
  try {
    return list_entries();
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::not_found) {
      throw;
    }
    return {};
  }
}

ObjectSet list_objects(const Snapshot& snapshot, ByteView segment_id) {
  return list_unless_replaced(
      [&] { return snapshot.objects.list_segment_objects(SegmentId::from_bytes(segment_id)); });
}

ObjectSet list_chunks(const Snapshot& snapshot, ByteView segment_id) {
  const auto id = SegmentId::from_bytes(segment_id);
  return list_unless_replaced([&] {
    return snapshot.objects.list_stored_entries(id) - snapshot.objects.list_segment_objects(id);
  });
}

// One cycle.
class Collector {
 public:
  Collector(Repository& repository, CollectionCheckpoint checkpoint)
      : repository_(repository),
        log_(repository.get_replica()),
        checkpoint_(std::move(checkpoint)),
        live_(repository.get_history()) {}

  // Returns whether anything is unreached.
  bool mark(const std::stop_token& stop_token) {
    const Snapshot snapshot = repository_.read_snapshot();
    snapshot.record.check_epoch(snapshot.record.epoch);
    if (checkpoint_.epoch != snapshot.record.epoch) {
      const auto mark = find_chunk_mark(*snapshot.state, snapshot.record);
      checkpoint_ = {.epoch = snapshot.record.epoch, .may_have_dead_chunks = !mark};
      marked_segment_index_ = mark ? mark->segment_index() : 0;
    }
    std::vector<replication::SegmentRecord> segments = take_new_segments(snapshot);
    const ObjectSet previous_roots = std::exchange(checkpoint_.roots, list_roots(snapshot));
    if (segments.empty() && checkpoint_.roots == previous_roots &&
        !checkpoint_.may_have_dead_chunks) {
      return false;
    }
    try {
      repository_.get_history().update(snapshot.objects, stop_token);
    } catch (const Error& error) {
      // The mark indexes what the roots reach, and fails only if that includes the lost object.
      spdlog::info("garbage collection of {} goes on with an incomplete history index: {}",
                   repository_.get_name(), error.what());
    }
    live_.add_roots(snapshot.objects, checkpoint_.roots);
    if (!checkpoint_.live_objects.isSubset(live_.get_objects())) {
      segments = list_segments(*snapshot.state, snapshot.record.id);
    }
    find_unreached_objects(snapshot, segments);
    if (checkpoint_.may_have_dead_chunks) {
      find_unreached_chunks(snapshot);
    }
    checkpoint_.live_objects = live_.get_objects();
    return !unreached_.empty();
  }

  // Returns the number of deleted objects and chunks.
  uint64_t sweep(absl::FunctionRef<void()> before_sweep) {
    extend_mark();
    before_sweep();
    // Most of the catching up happens here, while pushes still go on.
    extend_mark();
    const replication::RepositoryId id = repository_.get_id();
    const replication::Epoch epoch = log_.submit(replication::BeginSweep{
        .repository_id = id, .epoch = checkpoint_.epoch, .collector_id = log_.get_instance_id()});
    checkpoint_.epoch = epoch;
    ObjectSet deleted;
    try {
      extend_mark();
      replication::DeleteEntries command;
      command.arguments.set_repository_id(id);
      command.arguments.set_epoch(epoch);
      for (const auto& [segment_id, garbage] : unreached_) {
        *command.arguments.add_deletions() = garbage.deletion.value();
        deleted |= garbage.ordinals;
      }
      log_.submit(command);
    } catch (const Error&) {
      log_.submit(replication::AbortSweep{id, epoch});
      throw;
    }
    checkpoint_.epoch = epoch + 1;
    return deleted.cardinality();
  }

  // Tells later leaders what this cycle knows of chunks, if that cost it anything.
  void record_chunk_mark() {
    if (!has_read_chunks_ || checkpoint_.may_have_dead_chunks) {
      return;
    }
    replication::RecordChunkMark command;
    command.mark.set_repository_id(repository_.get_id());
    command.mark.set_epoch(checkpoint_.epoch);
    uint64_t segment_index = checkpoint_.segment_index;
    for (const CollectionCheckpoint::Upload& upload : checkpoint_.recent_uploads) {
      if (upload.may_have_unreferenced_chunks) {
        segment_index = std::min(segment_index, upload.segment.index - 1);
      }
    }
    command.mark.set_segment_index(segment_index);
    log_.submit(command);
  }

  bool has_marked_chunks() const { return has_marked_chunks_; }
  const std::optional<Error>& get_chunk_mark_error() const { return chunk_mark_error_; }
  CollectionCheckpoint take_checkpoint() { return std::move(checkpoint_); }

 private:
  struct SegmentGarbage {
    ObjectSet ordinals;
    std::optional<proto::EntryDeletion> deletion;  // Of `ordinals` and the earlier deletions.
  };

  // Moves the checkpoint's segment index and uploads to `snapshot`.
  std::vector<replication::SegmentRecord> take_new_segments(const Snapshot& snapshot) {
    const auto is_protected = [&](const replication::SegmentRecord& segment) {
      return is_recent_upload(*snapshot.state, segment, log_.get_retention()) &&
             find_segment(*snapshot.state, snapshot.record.id, segment.id);
    };
    std::vector<replication::SegmentRecord> segments =
        list_segments(*snapshot.state, snapshot.record.id,
                      std::exchange(checkpoint_.segment_index, snapshot.record.last_segment_index));
    add_uploads(snapshot, segments);
    std::erase_if(checkpoint_.recent_uploads, [&](const CollectionCheckpoint::Upload& upload) {
      const bool has_ended = !is_protected(upload.segment);
      checkpoint_.may_have_dead_chunks |= has_ended && upload.may_have_unreferenced_chunks;
      return has_ended;
    });
    return segments;
  }

  // The chunks of a completed upload are named by manifests that arrived with them. Those chunks
  // die only with a blob, so the end of their protection needs no mark of all chunks.
  void add_uploads(const Snapshot& snapshot, std::span<const replication::SegmentRecord> segments) {
    std::optional<ObjectSet> referenced_chunks;
    const auto has_unreferenced_chunks = [&](const replication::SegmentRecord& upload) {
      const ObjectSet chunks = list_chunks(snapshot, upload.id);
      if (chunks.isEmpty()) {
        return !snapshot.objects.has_segment(SegmentId::from_bytes(upload.id));
      }
      if (checkpoint_.may_have_dead_chunks) {
        return true;  // The mark of all chunks decides.
      }
      if (!referenced_chunks) {
        ObjectSet objects;
        for (const replication::SegmentRecord& segment : segments) {
          if (segment.index > marked_segment_index_) {
            objects |= list_objects(snapshot, segment.id);
          }
        }
        try {
          referenced_chunks = list_referenced_chunks(snapshot.objects, objects);
        } catch (const Error&) {
          checkpoint_.may_have_dead_chunks = true;  // The mark of all chunks reports the error.
          return true;
        }
        has_read_chunks_ = true;
      }
      return !chunks.isSubset(*referenced_chunks);
    };
    for (const replication::SegmentRecord& segment : segments) {
      if (segment.upload_clock_ms) {
        checkpoint_.recent_uploads.push_back(
            {segment, segment.index > marked_segment_index_ && has_unreferenced_chunks(segment)});
      }
    }
  }

  ObjectSet list_roots(const Snapshot& snapshot) const {
    ObjectSet roots;
    for (const git::ObjectId& id : list_gc_roots(*snapshot.state, snapshot.record.id)) {
      roots.add(snapshot.objects.get_ordinal(id));
    }
    for (const CollectionCheckpoint::Upload& upload : checkpoint_.recent_uploads) {
      roots |= list_objects(snapshot, upload.segment.id);
    }
    return roots;
  }

  void find_unreached_objects(const Snapshot& snapshot,
                              std::span<const replication::SegmentRecord> segments) {
    for (const replication::SegmentRecord& segment : segments) {
      const ObjectSet objects = list_objects(snapshot, segment.id) - live_.get_objects();
      if (!objects.isEmpty()) {
        checkpoint_.may_have_dead_chunks |= !list_chunked_blobs(snapshot.objects, objects).empty();
        unreached_[segment.id].ordinals = objects;
      }
    }
  }

  // A chunk's ordinal may change in a merge, so the mark covers only the segments of `snapshot`.
  void find_unreached_chunks(const Snapshot& snapshot) {
    try {
      live_.mark_chunks(snapshot.objects);
    } catch (const Error& error) {
      // Any chunk may belong to the unreadable manifest, so all stay.
      chunk_mark_error_ =
          Error(error.get_code(), "no chunk of a large file was deleted: {}", error.what());
      return;
    }
    ObjectSet kept = live_.get_chunks();
    for (CollectionCheckpoint::Upload& upload : checkpoint_.recent_uploads) {
      const ObjectSet chunks = list_chunks(snapshot, upload.segment.id);
      if (!chunks.isEmpty()) {
        upload.may_have_unreferenced_chunks = !chunks.isSubset(live_.get_chunks());
      }
      kept |= chunks;
    }
    has_marked_chunks_ = true;
    has_read_chunks_ |= !kept.isEmpty();
    storage::CopyChecker checker = repository_.make_copy_checker();
    for (const replication::SegmentRecord& segment :
         list_segments(*snapshot.state, snapshot.record.id)) {
      ObjectSet chunks = list_chunks(snapshot, segment.id) - kept;
      chunks -= list_last_readable_copies(snapshot.objects, chunks, checker);
      if (!chunks.isEmpty()) {
        unreached_[segment.id].ordinals |= chunks;
      }
    }
    checkpoint_.may_have_dead_chunks = false;
  }

  // Returns those of the unmarked `chunks` that duplicate a live chunk of which no marked copy is
  // readable.
  ObjectSet list_last_readable_copies(const storage::ObjectReader& reader, const ObjectSet& chunks,
                                      storage::CopyChecker& checker) const {
    const auto is_readable = [&](storage::Ordinal copy) {
      return checker.is_entry_readable(reader.locate(copy));
    };
    ObjectSet copies;
    for (const storage::Ordinal chunk : chunks) {
      std::vector<storage::Ordinal> marked = reader.list_chunk_copies(reader.get_id(chunk));
      // Without the chunk itself, the index has just been discarded, and the list proves nothing.
      const bool is_complete = std::ranges::count(marked, chunk) > 0;
      std::erase_if(marked,
                    [&](storage::Ordinal copy) { return !live_.get_chunks().contains(copy); });
      if (!is_complete || (!marked.empty() && std::ranges::none_of(marked, is_readable))) {
        copies.add(chunk);
      }
    }
    return copies;
  }

  // A kept tree keeps its closure, which may have further deltas.
  void mark_replacement_bases(const Snapshot& snapshot) {
    ObjectSet chunk_ordinals;
    chunk_ordinals.addRange(storage::kFirstChunkOrdinal, uint64_t{UINT32_MAX} + 1);
    while (true) {
      std::map<SegmentId, ObjectSet> objects_by_segment;
      for (const auto& [segment_id, garbage] : unreached_) {
        ObjectSet objects = garbage.ordinals - live_.get_objects();
        objects -= chunk_ordinals;
        if (!objects.isEmpty()) {
          objects_by_segment.emplace(SegmentId::from_bytes(segment_id), std::move(objects));
        }
      }
      if (objects_by_segment.empty()) {
        return;
      }
      const ObjectSet bases =
          list_replacement_bases(repository_, snapshot, live_.get_objects(), objects_by_segment);
      if (bases.isEmpty()) {
        return;
      }
      live_.add_roots(snapshot.objects, bases);
    }
  }

  // Keeps what has come into use since the last snapshot, and prepares the deletion of the rest.
  void extend_mark() {
    const Snapshot snapshot = repository_.read_snapshot();
    if (snapshot.record.epoch != checkpoint_.epoch) {
      throw Error(ErrorCode::conflict, "another node has moved repository {} to epoch {}",
                  repository_.get_name(), snapshot.record.epoch);
    }
    const std::vector<replication::SegmentRecord> segments = take_new_segments(snapshot);
    const ObjectSet roots = list_roots(snapshot);
    live_.add_roots(snapshot.objects, roots);
    // `live_` keeps the closure of an expired root, so the next mark must see that root go.
    checkpoint_.roots |= roots;
    find_unreached_objects(snapshot, segments);
    mark_replacement_bases(snapshot);
    checkpoint_.live_objects = live_.get_objects();
    for (auto entry = unreached_.begin(); entry != unreached_.end();) {
      const bool has_garbage = update_garbage(snapshot, entry->first, entry->second);
      entry = has_garbage ? std::next(entry) : unreached_.erase(entry);
    }
  }

  // Returns whether the segment is still in the catalog, with something to delete.
  bool update_garbage(const Snapshot& snapshot, ByteView segment_id, SegmentGarbage& garbage) {
    const uint64_t previous_count = garbage.ordinals.cardinality();
    garbage.ordinals -= live_.get_objects();
    garbage.ordinals -= live_.get_chunks();
    const bool is_listed =
        find_segment(*snapshot.state, snapshot.record.id, segment_id).has_value();
    if (is_listed && garbage.deletion && garbage.ordinals.cardinality() == previous_count) {
      return true;
    }
    const storage::SegmentPointer segment =
        is_listed ? snapshot.objects.find_segment(SegmentId::from_bytes(segment_id)) : nullptr;
    if (!segment) {
      checkpoint_.may_have_dead_chunks = true;
      return false;
    }
    garbage.deletion =
        make_entry_deletion(repository_, *snapshot.state, *segment,
                            list_entry_indexes(snapshot.objects, *segment, garbage.ordinals));
    return !garbage.ordinals.isEmpty();
  }

  static Roaring list_entry_indexes(const storage::ObjectReader& reader,
                                    const storage::Segment& segment, const ObjectSet& ordinals) {
    Roaring indexes;
    const auto entry_ordinals = reader.get_entry_ordinals(segment.get_id());
    for (storage::EntryIndex index = 0; index < segment.get_info().history.end; ++index) {
      if (ordinals.contains(entry_ordinals[index])) {
        indexes.add(index);
      }
    }
    return indexes;
  }

  Repository& repository_;
  replication::ReplicatedLog& log_;
  CollectionCheckpoint checkpoint_;  // As it will be if the cycle succeeds.
  LiveSet live_;
  uint64_t marked_segment_index_ = 0;  // Of the ChunkMark that replaces a missing checkpoint.
  bool has_marked_chunks_ = false;
  bool has_read_chunks_ = false;
  std::optional<Error> chunk_mark_error_;
  std::map<Bytes, SegmentGarbage> unreached_;  // By segment id.
};

}  // namespace

CollectionResult collect_garbage(Repository& repository, CollectionCheckpoint& checkpoint,
                                 absl::FunctionRef<void()> before_sweep,
                                 const std::stop_token& stop_token) {
  repository.get_replica().require_format_level(replication::kEntryDeletionFormatLevel,
                                                "garbage collection");
  Collector collector(repository, checkpoint);
  const uint64_t deleted_count = collector.mark(stop_token) ? collector.sweep(before_sweep) : 0;
  collector.record_chunk_mark();
  checkpoint = collector.take_checkpoint();
  return {checkpoint.live_objects.cardinality(), deleted_count, collector.has_marked_chunks(),
          collector.get_chunk_mark_error()};
}

}  // namespace weir::server
