#include "storage/ingest/ingested_pack.h"

#include "storage/chunk_reader.h"
#include "storage/ingest/deleted_dependencies.h"
#include "util/error.h"
#include "util/outage.h"

namespace weir::storage {

IngestedPack::IngestedPack(ObjectReader reader, std::vector<SegmentPointer> segments,
                           ObjectSet dependencies, Replacements replacements)
    : existing_objects_(std::move(reader)),
      segments_(std::move(segments)),
      dependencies_(std::move(dependencies)),
      replacements_(std::move(replacements)),
      pushed_objects_(index_segments()) {}

std::optional<git::ObjectType> IngestedPack::find_type(const git::ObjectId& id) const {
  for (const ObjectReader* reader : {&pushed_objects_, &existing_objects_}) {
    if (const std::optional<Ordinal> ordinal = reader->find(id)) {
      return reader->get_type(*ordinal);
    }
  }
  return std::nullopt;
}

uint64_t IngestedPack::get_size(const git::ObjectId& id) const {
  if (const std::optional<Ordinal> ordinal = pushed_objects_.find(id)) {
    return pushed_objects_.get_size(*ordinal);
  }
  return existing_objects_.get_size(existing_objects_.get_ordinal(id));
}

ContentPointer IngestedPack::read_content(const git::ObjectId& id) const {
  if (const std::optional<Ordinal> ordinal = pushed_objects_.find(id)) {
    if (!pushed_objects_.get_info(*ordinal).is_chunked) {
      return pushed_objects_.read_content(*ordinal);
    }
    pushed_objects_.check_buffered_size(*ordinal);
    return std::make_shared<const Bytes>(read_chunked_content(
        pushed_objects_, existing_objects_, read_manifest(pushed_objects_, *ordinal)));
  }
  return existing_objects_.read_content(existing_objects_.get_ordinal(id));
}

void IngestedPack::restore_dependencies(SegmentStore& store, const ObjectReader& reader,
                                        const IngestOptions& options) {
  CopiedDependencies copied;
  const auto copy = [&] {
    copied = copy_deleted_dependencies(store, existing_objects_, reader, dependencies_, options);
  };
  if (has_released_segments_ || !run_unless_unreadable(copy) || copied.segments.empty()) {
    return;
  }
  segments_.insert(segments_.begin(), copied.segments.begin(), copied.segments.end());
  dependencies_ = std::move(copied.dependencies);
  pushed_objects_ = index_segments();
}

void IngestedPack::revalidate(ObjectReader reader) {
  ObjectSet dependencies;
  for (const Ordinal ordinal : dependencies_) {
    std::optional<Ordinal> current =
        reader.is_present(ordinal) ? std::optional(ordinal) : std::nullopt;
    if (!current && ordinal >= kFirstChunkOrdinal) {
      current = reader.find_chunk(existing_objects_.get_id(ordinal));  // A merge may have moved it.
    }
    if (!current) {
      throw Error(ErrorCode::conflict,
                  "garbage collection deleted {}, which the push needs; push again",
                  existing_objects_.get_id(ordinal));
    }
    dependencies.add(*current);
  }
  dependencies_ = std::move(dependencies);
  existing_objects_ = std::move(reader);
}

void IngestedPack::release_segments() {
  segments_.clear();
  has_released_segments_ = true;
  pushed_objects_ = index_segments();
}

ObjectReader IngestedPack::index_segments() const {
  ObjectDatabase database(existing_objects_.get_algorithm());
  database.add_segments(segments_);
  return database.open_reader();
}

}  // namespace weir::storage
