// Version 2 pack index (.idx) files.

#pragma once

#include <vector>

#include "git/object_id.h"
#include "util/stream.h"

namespace weir::git {

struct PackIndexEntry {
  ObjectId id;
  uint32_t crc = 0;  // compute_entry_crc() of the entry's bytes.
  uint64_t offset = 0;
};

// Sorts `entries` by id and writes the index of the pack whose trailer is `pack_checksum`.
void write_pack_index(Sink& output, std::span<PackIndexEntry> entries,
                      const ObjectId& pack_checksum);

// Returns nullopt unless `index` is of version 1, which Git writes under pack.indexVersion=1, and
// otherwise the same index in version 2. That needs each entry's CRC, so it reads all of `pack`.
// Throws corruption.
std::optional<Bytes> convert_old_pack_index(HashAlgorithm algorithm, ByteView index, ByteView pack);

// A view of an index, whose bytes must outlive it. Positions count entries in the order of their
// ids. Thread-safe.
class PackIndex {
 public:
  // Checks the layout but not the checksum. Throws corruption.
  PackIndex(HashAlgorithm algorithm, ByteView data);

  uint32_t get_entry_count() const { return entry_count_; }
  std::optional<uint32_t> find_position(const ObjectId& id) const;
  // The first position whose id is not less than `id`, or the entry count.
  uint32_t find_lower_bound(const ObjectId& id) const;

  ObjectId get_id(uint32_t position) const;
  uint32_t get_crc(uint32_t position) const;
  uint64_t get_offset(uint32_t position) const;

  ObjectId get_pack_checksum() const;
  // Hashes the whole index. Throws corruption.
  void verify_checksum() const;

 private:
  HashAlgorithm algorithm_;
  ByteView data_;
  uint32_t entry_count_ = 0;
  const char* ids_ = nullptr;
  const char* crcs_ = nullptr;
  const char* offsets_ = nullptr;
  ByteView large_offsets_;
};

}  // namespace weir::git
