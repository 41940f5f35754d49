#pragma once

#include <absl/functional/function_ref.h>

#include "storage/segment/segment_id.h"

namespace weir::storage {

// Supplies the bytes of a segment that this node lacks or holds damaged.
class RemoteRangeReader {
 public:
  virtual ~RemoteRangeReader() = default;

  // Fills `buffer` with the bytes at `offset` of the whole segment `id`, from a cache or a peer,
  // then calls `is_intact`. If that returns false, it discards that copy and tries the next source.
  // Throws unavailable when no source has intact bytes. Thread-safe; it may block.
  virtual void read_range(const SegmentId& id, uint64_t offset, MutableByteView buffer,
                          absl::FunctionRef<bool()> is_intact) = 0;

  // As read_range(), but for a segment in the object store it reads only the store's object. A
  // cache may have the last copy of bytes that the store has lost.
  virtual void read_durable_range(const SegmentId& id, uint64_t offset, MutableByteView buffer,
                                  absl::FunctionRef<bool()> is_intact) {
    read_range(id, offset, buffer, is_intact);
  }
};

}  // namespace weir::storage
