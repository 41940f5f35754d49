// Decoding of the entries of one segment.

#pragma once

#include "git/chunking/manifest.h"
#include "git/pack_format.h"
#include "storage/segment/segment.h"

namespace weir::storage {

using ContentPointer = std::shared_ptr<const Bytes>;

// A full or delta entry, split. `zlib_stream` points into the entry's bytes.
struct PackEntryView {
  git::EntryHeader header;
  ByteView zlib_stream;
};

PackEntryView split_pack_entry(git::HashAlgorithm algorithm, ByteView entry);

// Returns the object of a full or delta entry, through the object cache. Every base on the way is
// cached, and so is the object unless it is a blob.
ContentPointer read_entry_content(const Segment& segment, EntryIndex index);

git::Manifest read_entry_manifest(const Segment& segment, EntryIndex index);

}  // namespace weir::storage
