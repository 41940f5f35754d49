#pragma once

#include <memory>
#include <optional>

#include "storage/index/object_set.h"
#include "storage/segment/entry_content.h"
#include "storage/segment/entry_location.h"

namespace weir::storage {

class ChunkIndex;
class ObjectIndex;
struct ChunkGeneration;
struct IndexGeneration;
struct IndexedSegment;

// The largest object that read_content() returns. write_content() has no limit.
inline constexpr uint64_t kMaxBufferedObjectBytes = 256 * kMebibyte;

enum class ObjectStatus : uint8_t {
  present,
  expired,  // Garbage collection deleted it.
  unknown,  // No segment of this database names it.
};

struct ObjectInfo {
  git::ObjectType type;
  uint64_t size = 0;
  uint64_t stored_size = 0;  // Of the entry, which may be a delta. For a chunked blob, `size`.
  bool is_chunked = false;
};

// The ordinal of each entry of one segment. It is valid while the reader that returned it lives.
struct EntryOrdinals {
  const IndexedSegment* objects = nullptr;  // Null if the segment holds only chunks.
  Ordinal first_chunk = 0;

  Ordinal operator[](EntryIndex index) const;
};

// A view of an ObjectDatabase. It sees segments that are added later, and it does not see later
// deletions: an object that was present once stays readable through it. It therefore delays the
// removal of files, and should live for one request or one job.
//
// Thread-safe and cheap to copy; it may outlive the database. A lookup may read the disk or ask
// another node, and then throw unavailable or corruption. A method that takes an ordinal throws
// expired unless the object is present for this reader.
class ObjectReader {
 public:
  ObjectReader(std::shared_ptr<const ObjectIndex> index, std::shared_ptr<ChunkIndex> chunks);

  git::HashAlgorithm get_algorithm() const;

  // Returns nullopt for an expired or unknown object.
  std::optional<Ordinal> find(const git::ObjectId& id) const;
  // The same for each of `ids`, in order. In a large repository it is faster than separate calls.
  std::vector<std::optional<Ordinal>> find_all(std::span<const git::ObjectId> ids) const;
  // As find_all(), for objects that a present object reaches. It reads almost no table, and may
  // give a wrong ordinal for an id that the database never had.
  std::vector<std::optional<Ordinal>> find_reachable(std::span<const git::ObjectId> ids) const;
  // Throws expired or not_found, with a message that names `id`.
  Ordinal get_ordinal(const git::ObjectId& id) const;
  ObjectStatus get_status(const git::ObjectId& id) const;
  // Chunks are not objects: only these methods find them. The chunks of a blob, in its order, are
  // found much faster by one call.
  std::optional<Ordinal> find_chunk(const git::ObjectId& chunk_id) const;
  std::vector<std::optional<Ordinal>> find_chunks(std::span<const git::ObjectId> chunk_ids) const;
  // Returns segments that together hold those of `chunk_ids` that are present now. It asks no other
  // node, and throws unavailable if it would have to.
  std::vector<SegmentId> find_chunk_segments(std::span<const git::ObjectId> chunk_ids) const;

  // Every object's ordinal so far is below the limit. Not every number below it is a present one.
  Ordinal get_ordinal_limit() const;
  // It grows just after an expired object has become present again, under its earlier ordinal.
  uint64_t get_revival_count() const;
  // Whether `ordinal` is a present object or chunk.
  bool is_present(Ordinal ordinal) const;
  // Returns the present objects of `type` whose ordinals are at least `first_ordinal`.
  ObjectSet list_objects(git::ObjectType type, Ordinal first_ordinal = 0) const;

  // Works for an expired object too.
  git::ObjectId get_id(Ordinal ordinal) const;
  git::ObjectType get_type(Ordinal ordinal) const { return locate(ordinal).get_type(); }
  uint64_t get_size(Ordinal ordinal) const { return locate(ordinal).get_entry().content_size; }
  ObjectInfo get_info(Ordinal ordinal) const;
  EntryLocation locate(Ordinal ordinal) const;
  // Returns locate(), and then the other entries with the same id. Which of them a lookup returns
  // differs between nodes and, for a chunk, between calls.
  std::vector<EntryLocation> list_copies(Ordinal ordinal) const;
  // Returns the ordinals of all entries of a chunk, except those of unindexed segments.
  std::vector<Ordinal> list_chunk_copies(const git::ObjectId& chunk_id) const;

  // Returns the content, through the object cache. Throws limit_exceeded past
  // kMaxBufferedObjectBytes, and what Segment::read_entries() throws.
  ContentPointer read_content(Ordinal ordinal) const;
  // Throws limit_exceeded if the object is past kMaxBufferedObjectBytes.
  void check_buffered_size(Ordinal ordinal) const;
  // Streams the content of an object of any size in bounded memory.
  void write_content(Ordinal ordinal, Sink& output) const;

  // Whether the database has no segment now.
  bool is_empty() const;
  // The segments that are in the database now and hold more than chunks, oldest first.
  std::vector<SegmentPointer> list_object_segments() const;
  // Whether the segment is in the database now.
  bool has_segment(const SegmentId& id) const;
  // Returns null unless the segment is in the database now. One that holds only chunks is opened,
  // which may download its tail.
  SegmentPointer find_segment(const SegmentId& id) const;
  // Returns nullopt unless the segment is in the database now, is indexed, and holds only chunks.
  std::optional<uint32_t> find_chunk_count(const SegmentId& id) const;
  // Throws not_found.
  EntryOrdinals get_entry_ordinals(const SegmentId& id) const;
  // Returns the ordinals of a segment's objects, without its chunks and tombstones. Some may also
  // be in other segments. Throws not_found.
  ObjectSet list_segment_objects(const SegmentId& id) const;
  // The same with its chunks. Neither result has deleted entries.
  ObjectSet list_stored_entries(const SegmentId& id) const;
  // It only grows. Returns 0 unless the segment is among list_object_segments().
  uint64_t count_deleted_entries(const SegmentId& id) const;

 private:
  std::shared_ptr<const ObjectIndex> index_;
  std::shared_ptr<ChunkIndex> chunks_;
  // Taken first, so that the reader sees the chunks of every object that it sees.
  std::shared_ptr<const ChunkGeneration> chunk_generation_;
  std::shared_ptr<const IndexGeneration> generation_;
};

}  // namespace weir::storage
