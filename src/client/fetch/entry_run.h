#pragma once

#include "git/pack_format.h"
#include "git/pack_index.h"

namespace weir::client {

// Pack entries that one thread collects and then appends to a PackWriter at once.
struct EntryRun {
  // Indexes the bytes from `offset` to the end of `data` as the entry of `id`.
  void finish_entry(const git::ObjectId& id, uint64_t offset) {
    entries.push_back(
        {.id = id, .crc = git::compute_entry_crc(ByteView(data).substr(offset)), .offset = offset});
  }

  Bytes data;
  std::vector<git::PackIndexEntry> entries;
};

}  // namespace weir::client
