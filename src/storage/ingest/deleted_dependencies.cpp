#include "storage/ingest/deleted_dependencies.h"

#include <absl/container/flat_hash_set.h>

#include "git/object_walk.h"
#include "git/pack_format.h"
#include "storage/chunk_reader.h"
#include "storage/segment/segment_writer.h"

namespace weir::storage {
namespace {

class DependencyCopier {
 public:
  DependencyCopier(const ObjectReader& old_reader, const ObjectReader& current_reader)
      : old_reader_(old_reader), current_reader_(current_reader) {}

  // The walk stops at present objects, since the repository holds the closure of each.
  void find_deleted_entries(const ObjectSet& dependencies) {
    for (const Ordinal ordinal : dependencies) {
      if (current_reader_.is_present(ordinal)) {
        present_entries_.add(ordinal);
      } else if (ordinal >= kFirstChunkOrdinal) {
        add_chunks({old_reader_.get_id(ordinal)});
      } else {
        add_object(old_reader_.get_id(ordinal));
      }
    }
    while (!unvisited_objects_.empty()) {
      const Ordinal ordinal = unvisited_objects_.back();
      unvisited_objects_.pop_back();
      add_references(ordinal);
    }
  }

  void write_deleted_entries(SegmentWriter& writer) const {
    read_encoded_chunks(deleted_chunks_, [&](const EntryLocation& chunk, ByteView encoded) {
      writer.add_entry({chunk.segment->get_table().get_id(chunk.index), git::ObjectType::blob,
                        chunk.get_entry().content_size},
                       EntryKind::chunk, encoded);
    });
    for (const bool is_blob : {true, false}) {
      for (const Ordinal ordinal : deleted_objects_) {
        if ((old_reader_.get_type(ordinal) == git::ObjectType::blob) == is_blob) {
          write_object(writer, ordinal);
        }
      }
    }
  }

  const ObjectSet& get_present_entries() const { return present_entries_; }

 private:
  void add_object(const git::ObjectId& id) {
    if (const std::optional<Ordinal> present = current_reader_.find(id)) {
      present_entries_.add(*present);
    } else if (const Ordinal ordinal = old_reader_.get_ordinal(id);
               !deleted_objects_.contains(ordinal)) {
      deleted_objects_.add(ordinal);
      unvisited_objects_.push_back(ordinal);
    }
  }

  void add_chunks(const std::vector<git::ObjectId>& ids) {
    const std::vector<std::optional<Ordinal>> ordinals = current_reader_.find_chunks(ids);
    for (size_t index = 0; index < ids.size(); ++index) {
      if (const std::optional<Ordinal>& present = ordinals[index]) {
        present_entries_.add(*present);
      } else if (deleted_chunk_ids_.insert(ids[index]).second) {
        deleted_chunks_.push_back(locate_chunks(old_reader_, {&ids[index], 1}).front());
      }
    }
  }

  void add_references(Ordinal ordinal) {
    const ObjectInfo info = old_reader_.get_info(ordinal);
    if (info.is_chunked) {
      add_chunks(list_chunk_ids(read_manifest(old_reader_, ordinal).chunks));
    } else if (info.type != git::ObjectType::blob) {
      git::for_each_reference(
          old_reader_.get_algorithm(), info.type, *old_reader_.read_content(ordinal),
          [&](const git::ObjectId& id, git::ObjectType /*type*/) { add_object(id); });
    }
  }

  void write_object(SegmentWriter& writer, Ordinal ordinal) const {
    const ObjectInfo info = old_reader_.get_info(ordinal);
    const EntryDescription description{old_reader_.get_id(ordinal), info.type, info.size};
    if (info.is_chunked) {
      writer.add_entry(description, EntryKind::manifest,
                       read_manifest(old_reader_, ordinal).encode());
      return;
    }
    Bytes entry;
    git::append_object_entry(entry, info.type, *old_reader_.read_content(ordinal));
    writer.add_entry(description, EntryKind::full, entry);
  }

  const ObjectReader& old_reader_;
  const ObjectReader& current_reader_;
  ObjectSet present_entries_;
  ObjectSet deleted_objects_;
  std::vector<Ordinal> unvisited_objects_;
  absl::flat_hash_set<git::ObjectId> deleted_chunk_ids_;
  std::vector<EntryLocation> deleted_chunks_;
};

}  // namespace

CopiedDependencies copy_deleted_dependencies(SegmentStore& store, const ObjectReader& old_reader,
                                             const ObjectReader& current_reader,
                                             const ObjectSet& dependencies,
                                             const IngestOptions& options) {
  DependencyCopier copier(old_reader, current_reader);
  copier.find_deleted_entries(dependencies);
  // No `on_segment`: the segments of a copy that fails must not be proposed.
  SegmentWriter writer(store, {.epoch = options.epoch,
                               .target_segment_bytes = options.target_segment_bytes,
                               .push_nonce = generate_push_nonce(),
                               .check_free_space = options.check_free_space});
  copier.write_deleted_entries(writer);
  return {writer.flush(), copier.get_present_entries()};
}

}  // namespace weir::storage
