#include "storage/object_reader.h"

#include "storage/chunk_reader.h"
#include "storage/duplicate_reader.h"
#include "storage/index/chunk_index.h"
#include "storage/index/object_index.h"
#include "util/error.h"

namespace weir::storage {

namespace {

bool is_chunk(Ordinal ordinal) {
  return ordinal >= kFirstChunkOrdinal;
}

[[noreturn]] void throw_absent_segment(const SegmentId& id) {
  throw Error(ErrorCode::not_found, "segment {} is not in the repository", id);
}

// Returns the ordinals of the entries that are not deleted, with or without the chunks.
ObjectSet list_entries(const ObjectIndex& objects, const IndexedSegment& indexed,
                       std::optional<Ordinal> first_chunk) {
  const Roaring deleted_indexes = objects.get_deleted_indexes(indexed);
  const EntryOrdinals ordinals{&indexed, first_chunk.value_or(kFirstChunkOrdinal)};
  ObjectSetBuilder entries;
  for (EntryIndex index = 0; index < indexed.segment->get_info().history.end; ++index) {
    if ((first_chunk || !is_chunk(ordinals[index])) && !deleted_indexes.contains(index)) {
      entries.add(ordinals[index]);
    }
  }
  return entries.finish();
}

}  // namespace

Ordinal EntryOrdinals::operator[](EntryIndex index) const {
  const Ordinal ordinal = objects != nullptr ? objects->get_ordinal(index) : kNoOrdinal;
  return ordinal == kNoOrdinal ? first_chunk + index : ordinal;
}

ObjectReader::ObjectReader(std::shared_ptr<const ObjectIndex> index,
                           std::shared_ptr<ChunkIndex> chunks)
    : index_(std::move(index)),
      chunks_(std::move(chunks)),
      chunk_generation_(chunks_->get_generation()),
      generation_(index_->get_generation()) {}

git::HashAlgorithm ObjectReader::get_algorithm() const {
  return index_->get_algorithm();
}

std::optional<Ordinal> ObjectReader::find(const git::ObjectId& id) const {
  return index_->find(id, LocationState::object, *generation_);
}

std::vector<std::optional<Ordinal>> ObjectReader::find_all(
    std::span<const git::ObjectId> ids) const {
  constexpr size_t kPrefetchCount = 32;
  std::vector<std::optional<Ordinal>> ordinals(ids.size());
  for (size_t index = 0; index < ids.size(); ++index) {
    if (index % kPrefetchCount == 0) {
      index_->prefetch(ids.subspan(index, std::min(kPrefetchCount, ids.size() - index)));
    }
    ordinals[index] = find(ids[index]);
  }
  return ordinals;
}

std::vector<std::optional<Ordinal>> ObjectReader::find_reachable(
    std::span<const git::ObjectId> ids) const {
  index_->prefetch_known(ids);
  std::vector<std::optional<Ordinal>> ordinals;
  ordinals.reserve(ids.size());
  for (const git::ObjectId& id : ids) {
    ordinals.push_back(index_->find_known(id, *generation_));
  }
  return ordinals;
}

Ordinal ObjectReader::get_ordinal(const git::ObjectId& id) const {
  if (const std::optional<Ordinal> ordinal = find(id)) {
    return *ordinal;
  }
  if (get_status(id) == ObjectStatus::expired) {
    throw Error(ErrorCode::expired, "object {} has expired", id);
  }
  throw Error(ErrorCode::not_found, "object {} is not in the repository", id);
}

// A push may revive the object between the lookups, so the one for presence comes last.
ObjectStatus ObjectReader::get_status(const git::ObjectId& id) const {
  if (index_->find(id, LocationState::tombstone, *generation_)) {
    return ObjectStatus::expired;
  }
  return find(id) ? ObjectStatus::present : ObjectStatus::unknown;
}

std::optional<Ordinal> ObjectReader::find_chunk(const git::ObjectId& chunk_id) const {
  return find_chunks({&chunk_id, 1}).front();
}

std::vector<std::optional<Ordinal>> ObjectReader::find_chunks(
    std::span<const git::ObjectId> chunk_ids) const {
  return chunks_->find_chunks(chunk_ids, *chunk_generation_);
}

std::vector<SegmentId> ObjectReader::find_chunk_segments(
    std::span<const git::ObjectId> chunk_ids) const {
  return chunks_->list_holding_segments(chunk_ids);
}

Ordinal ObjectReader::get_ordinal_limit() const {
  return index_->get_ordinal_limit();
}

uint64_t ObjectReader::get_revival_count() const {
  return index_->get_revival_count();
}

bool ObjectReader::is_present(Ordinal ordinal) const {
  if (is_chunk(ordinal)) {
    return chunks_->is_visible(ordinal, *chunk_generation_);
  }
  return ordinal < get_ordinal_limit() && index_->get_location(ordinal, *generation_).is_live();
}

ObjectSet ObjectReader::list_objects(git::ObjectType type, Ordinal first_ordinal) const {
  ObjectSetBuilder objects;
  const Ordinal limit = get_ordinal_limit();
  for (Ordinal ordinal = first_ordinal; ordinal < limit; ++ordinal) {
    const Location location = index_->get_location(ordinal, *generation_);
    if (location.state == LocationState::object &&
        index_->get_segment(location).get_table().get_type(location.index) == type) {
      objects.add(ordinal);
    }
  }
  return objects.finish();
}

git::ObjectId ObjectReader::get_id(Ordinal ordinal) const {
  if (is_chunk(ordinal)) {
    const EntryLocation chunk = locate(ordinal);
    return chunk.segment->get_table().get_id(chunk.index);
  }
  const Location location = index_->get_location(ordinal, *generation_);
  if (location.state == LocationState::absent) {
    throw Error(ErrorCode::expired, "the object with ordinal {} was deleted", ordinal);
  }
  return index_->get_segment(location).get_table().get_id(location.index);
}

ObjectInfo ObjectReader::get_info(Ordinal ordinal) const {
  const EntryLocation location = locate(ordinal);
  const Entry& entry = location.get_entry();
  const bool is_chunked = entry.kind == EntryKind::manifest;
  const uint64_t stored_size = location.segment->get_table().get_stored_size(location.index);
  return {entry.type, entry.content_size, is_chunked ? entry.content_size : stored_size,
          is_chunked};
}

EntryLocation ObjectReader::locate(Ordinal ordinal) const {
  if (is_chunk(ordinal)) {
    return chunks_->locate(ordinal, *chunk_generation_);
  }
  const Location location = index_->get_location(ordinal, *generation_);
  if (!location.is_live()) {
    throw Error(ErrorCode::expired, "object {} has expired", get_id(ordinal));
  }
  return {&index_->get_segment(location), location.index};
}

std::vector<EntryLocation> ObjectReader::list_copies(Ordinal ordinal) const {
  std::vector<EntryLocation> copies{locate(ordinal)};
  if (is_chunk(ordinal)) {
    for (const Ordinal copy : list_chunk_copies(get_id(ordinal))) {
      if (copy != ordinal) {
        copies.push_back(locate(copy));
      }
    }
    return copies;
  }
  copies.clear();  // An update may have moved the object since.
  for (const Location location : index_->list_locations(ordinal, *generation_)) {
    copies.push_back({&index_->get_segment(location), location.index});
  }
  return copies;
}

std::vector<Ordinal> ObjectReader::list_chunk_copies(const git::ObjectId& chunk_id) const {
  return chunks_->list_copies(chunk_id, *chunk_generation_);
}

ContentPointer ObjectReader::read_content(Ordinal ordinal) const {
  const EntryLocation location = locate(ordinal);
  const Entry& entry = location.get_entry();
  if (entry.kind != EntryKind::manifest) {
    return read_any_copy(*this, location);
  }
  check_buffered_size(ordinal);
  auto content = std::make_shared<Bytes>();
  content->reserve(entry.content_size);
  MemorySink output(*content);
  write_content(ordinal, output);
  return content;
}

void ObjectReader::check_buffered_size(Ordinal ordinal) const {
  if (const uint64_t size = get_size(ordinal); size > kMaxBufferedObjectBytes) {
    throw Error(ErrorCode::limit_exceeded, "object {} has {} bytes; the limit here is {}",
                get_id(ordinal), size, kMaxBufferedObjectBytes);
  }
}

void ObjectReader::write_content(Ordinal ordinal, Sink& output) const {
  const EntryLocation location = locate(ordinal);
  if (location.get_entry().kind == EntryKind::manifest) {
    write_decoded_chunks(locate_chunks(*this, read_manifest(*this, ordinal)), output);
  } else {
    output.write(*read_any_copy(*this, location));
  }
}

bool ObjectReader::is_empty() const {
  return index_->is_empty() && chunks_->is_empty();
}

std::vector<SegmentPointer> ObjectReader::list_object_segments() const {
  return index_->list_segments();
}

bool ObjectReader::has_segment(const SegmentId& id) const {
  if (index_->find_segment(id) != nullptr) {
    return true;
  }
  const std::optional<ChunkSegment> segment = chunks_->find_segment(id);
  return segment && !segment->has_other_entries;
}

SegmentPointer ObjectReader::find_segment(const SegmentId& id) const {
  if (const IndexedSegment* indexed = index_->find_segment(id)) {
    return indexed->segment;
  }
  return has_segment(id) ? chunks_->open_segment(id) : nullptr;
}

std::optional<uint32_t> ObjectReader::find_chunk_count(const SegmentId& id) const {
  const std::optional<ChunkSegment> segment = chunks_->find_segment(id);
  return segment && segment->entry_count > 0 && !segment->has_other_entries
             ? std::optional(segment->entry_count)
             : std::nullopt;
}

EntryOrdinals ObjectReader::get_entry_ordinals(const SegmentId& id) const {
  const IndexedSegment* indexed = index_->find_segment(id);
  if (indexed != nullptr && indexed->segment->get_table().get_chunk_count() == 0) {
    return {indexed};
  }
  const std::optional<ChunkSegment> segment = chunks_->find_indexed_segment(id);
  if (!segment || (indexed == nullptr && segment->has_other_entries)) {
    throw_absent_segment(id);
  }
  return {indexed, segment->first_ordinal};
}

ObjectSet ObjectReader::list_segment_objects(const SegmentId& id) const {
  if (const IndexedSegment* indexed = index_->find_segment(id)) {
    return list_entries(*index_, *indexed, std::nullopt);
  }
  if (!has_segment(id)) {
    throw_absent_segment(id);
  }
  return {};
}

uint64_t ObjectReader::count_deleted_entries(const SegmentId& id) const {
  const IndexedSegment* indexed = index_->find_segment(id);
  return indexed != nullptr ? index_->get_deleted_indexes(*indexed).cardinality() : 0;
}

ObjectSet ObjectReader::list_stored_entries(const SegmentId& id) const {
  if (const IndexedSegment* indexed = index_->find_segment(id)) {
    return list_entries(*index_, *indexed, get_entry_ordinals(id).first_chunk);
  }
  const std::optional<ChunkSegment> segment = chunks_->find_indexed_segment(id);
  if (!segment || segment->has_other_entries) {
    throw_absent_segment(id);
  }
  ObjectSet chunks;
  chunks.addRange(segment->first_ordinal, uint64_t{segment->first_ordinal} + segment->entry_count);
  for (const EntryIndex index : segment->deleted_indexes) {
    chunks.remove(segment->first_ordinal + index);
  }
  return chunks;
}

}  // namespace weir::storage
