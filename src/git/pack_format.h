// The pieces of a version 2 pack: a header, entries and a trailer that hashes all earlier bytes.
// An entry is an entry header followed by one zlib stream.

#pragma once

#include "git/compression.h"
#include "git/object.h"

namespace weir::git {

inline constexpr size_t kPackHeaderSize = 12;
inline constexpr size_t kMaxEntryHeaderSize = 10 + kMaxHashSize;
// The longest delta chain that is resolved. Git writes none longer than 4,095.
inline constexpr uint32_t kMaxDeltaDepth = 10000;

Bytes encode_pack_header(uint32_t entry_count);
// Returns the entry count. Throws invalid_input.
uint32_t parse_pack_header(ByteView data);

enum class EntryType : uint8_t {
  commit = 1,
  tree = 2,
  blob = 3,
  tag = 4,
  offset_delta = 6,  // OFS_DELTA
  ref_delta = 7,     // REF_DELTA
};

constexpr EntryType to_entry_type(ObjectType type) {
  return static_cast<EntryType>(type);
}

struct EntryHeader {
  EntryType type = EntryType::blob;
  uint64_t inflated_size = 0;  // Of the object, or of the delta itself.
  uint64_t base_distance = 0;  // offset_delta: this entry's offset minus that of its base.
  ObjectId base_id;            // ref_delta only.
  size_t encoded_size = 0;     // Set by parsing: the zlib stream starts this far into the entry.

  bool is_delta() const { return type == EntryType::offset_delta || type == EntryType::ref_delta; }
  // Only for an entry that is not a delta.
  ObjectType get_object_type() const { return static_cast<ObjectType>(type); }
};

// Parses the header at the start of `data`. Throws invalid_input if it is malformed or truncated.
EntryHeader parse_entry_header(HashAlgorithm algorithm, ByteView data);
void append_entry_header(Bytes& output, const EntryHeader& header);

// Each of these appends one whole entry.
void append_object_entry(Bytes& output, ObjectType type, ByteView content,
                         int level = kDefaultCompression);
void append_offset_delta_entry(Bytes& output, uint64_t base_distance, ByteView delta,
                               int level = kDefaultCompression);
void append_ref_delta_entry(Bytes& output, const ObjectId& base_id, ByteView delta,
                            int level = kDefaultCompression);

// The CRC-32 of an entry's bytes, as a pack index stores it. `previous_crc` continues an entry.
uint32_t compute_entry_crc(ByteView data, uint32_t previous_crc = 0);

}  // namespace weir::git
