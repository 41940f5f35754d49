// The entry table and footer that end a segment. docs/internals/storage.md describes the format.

#pragma once

#include <vector>

#include "git/object.h"
#include "platform/file.h"
#include "storage/segment/paged_array.h"
#include "storage/segment/segment_id.h"

namespace weir::storage {

// The position of an entry in its segment. Entries are stored in the order of their indexes.
using EntryIndex = uint32_t;

// The half-open range [begin, end).
struct EntryRange {
  EntryIndex begin = 0;
  EntryIndex end = 0;

  uint32_t get_count() const { return end - begin; }
  bool operator==(const EntryRange&) const = default;
};

// The values are stored in files.
enum class EntryKind : uint8_t {
  full = 0,       // A Git pack entry that holds the whole object.
  delta = 1,      // A Git OFS_DELTA pack entry. Its base is an earlier entry of its family.
  manifest = 2,   // The chunk list of a large blob.
  chunk = 3,      // A raw-deflate piece of a large blob.
  tombstone = 4,  // An object that garbage collection deleted. It has no bytes.
};

struct Entry {
  uint64_t offset : 56;  // From the start of the whole segment.
  EntryKind kind : 8;
  uint64_t content_size : 56;  // Of the object or chunk, after inflation and delta application.
  git::ObjectType type : 8;    // Of the object, also for a delta. A chunk has the type blob.
  uint32_t checksum;           // compute_entry_checksum() of the stored bytes.
  EntryIndex base_index;       // Zero unless `kind` is delta.
};

uint32_t compute_entry_checksum(ByteView stored_bytes);

// Which bytes of a segment a file or stream holds.
enum class SegmentPart : uint8_t {
  tail,   // From SegmentInfo::tail_offset to the end: commits, trees, tags, table and footer.
  whole,  // Every byte.
};

// The fields of the footer.
struct SegmentInfo {
  SegmentId id;
  git::HashAlgorithm algorithm = git::HashAlgorithm::sha1;
  uint64_t epoch = 0;         // The repository's epoch when the segment was made.
  uint64_t tail_offset = 0;   // Where the blob region ends and the history region starts.
  uint64_t table_offset = 0;  // Where the history region ends.
  uint64_t size = 0;          // Of the whole segment.
  uint32_t entry_count = 0;
  // The commits, trees and tags. Blobs and chunks come before them, and tombstones after them.
  EntryRange history;

  uint64_t get_start_offset(SegmentPart part) const {
    return part == SegmentPart::tail ? tail_offset : 0;
  }
};

// The verified table of one segment. Later damage to the file cannot change the answer to a lookup.
// It starts in memory. After page_out(), a method that needs more than an entry's kind and type may
// read the file, and throws like Segment::read_entries(). The const methods are thread-safe.
//
// Invariant: a delta family is contiguous. It is one full entry and the deltas that follow it.
class EntryTable {
 public:
  // Small enough that a block is still in the processor's cache when it is checked and sent.
  static constexpr uint64_t kBlockBytes = 512 * kKibibyte;

  // `ids` holds the entries' ids, concatenated. The size and entry count of `info` are derived.
  EntryTable(const SegmentInfo& info, std::vector<Entry> entries, Bytes ids);

  // Reads the table from the end of `file`. Throws corruption.
  static EntryTable read(const File& file, SegmentPart part);
  // The same for a file that holds only what write() wrote.
  static EntryTable read_copy(const File& file);
  // Writes the bytes from SegmentInfo::table_offset to the end of the segment.
  void write(Sink& output) const;

  // Frees the records and ids, which are then read through `cache`. `reader` takes offsets in the
  // whole segment.
  void page_out(const CheckedReader& reader, PageCache& cache);

  const SegmentInfo& get_info() const { return info_; }
  uint32_t get_chunk_count() const { return chunk_count_; }
  EntryKind get_kind(EntryIndex index) const { return classes_[index].kind; }
  git::ObjectType get_type(EntryIndex index) const { return classes_[index].type; }
  Entry get_entry(EntryIndex index) const {
    return paged_entries_ ? paged_entries_->get_element<Entry>(index) : entries_[index];
  }
  git::ObjectId get_id(EntryIndex index) const;
  // Starts to load what get_id() reads into the processor's cache.
  void prefetch_id(EntryIndex index) const;

  // `index` may equal the entry count.
  uint64_t get_offset(EntryIndex index) const {
    return index < info_.entry_count ? get_entry(index).offset : info_.table_offset;
  }
  uint64_t get_stored_size(EntryRange range) const {
    return get_offset(range.end) - get_offset(range.begin);
  }
  uint64_t get_stored_size(EntryIndex index) const { return get_stored_size({index, index + 1}); }

  // Returns the prefix of the non-empty `range` that is read in one call: at least one entry, and
  // otherwise at most kBlockBytes.
  EntryRange take_block(EntryRange range) const;
  // Returns the bytes of entry `index` within `stored_bytes`, the bytes of `range`.
  ByteView slice_entry(EntryRange range, ByteView stored_bytes, EntryIndex index) const {
    return stored_bytes.substr(get_stored_size({range.begin, index}), get_stored_size(index));
  }
  // Whether `stored_bytes`, the bytes of `range`, match the entries' checksums.
  bool is_intact(EntryRange range, ByteView stored_bytes) const;

 private:
  struct EntryClass {
    EntryKind kind : 4;
    git::ObjectType type : 4;
  };

  // `file` holds the segment from the offset that `get_start_offset` returns.
  static EntryTable read_from(const File& file,
                              absl::FunctionRef<uint64_t(const SegmentInfo&)> get_start_offset);
  void write_records_and_ids(Sink& output) const;

  SegmentInfo info_;
  // Either these two or the next two hold the records and the ids.
  std::vector<Entry> entries_;
  Bytes ids_;
  std::unique_ptr<PagedArray> paged_entries_;
  std::unique_ptr<PagedArray> paged_ids_;
  std::vector<EntryClass> classes_;
  uint64_t content_checksum_ = 0;  // Of the records and the ids.
  uint32_t chunk_count_ = 0;
};

}  // namespace weir::storage
