// The streams that `weir-bench floor-streams` writes and `weir-floor` applies.
//
// The merge is divided into stripes, which all agents share. An agent also gets the stream of its
// base, for the files that differ between that base and the one that the stripes assume.
//
// A stream is a sequence of frames, and an empty frame ends it. A frame has two 32-bit sizes, of
// its payload and of its records, and then the payload. If the sizes differ, the payload is
// compressed with zstd. Each record is a RecordKind and that kind's fields, in the encoding of
// util/codec.h.

#pragma once

#include "util/bytes.h"

namespace weir::bench::floor {

inline constexpr size_t kFrameHeaderBytes = 8;

// A file is read, rebuilt and overwritten in segments of this size, which stay in the CPU's cache.
inline constexpr size_t kSegmentBytes = 256 * kKibibyte;

enum class RecordKind : uint8_t {
  // A path. This kind and the next are only in the first frame of a base's stream.
  remove_file,
  // A path whose records in the stripes do not apply to this base.
  skip_file,
  // A path, the mode if the file is new or else 0, the old size, the new size and the SHA-1 id.
  // The file's segments follow, in order.
  begin_file,
  // The segment's content.
  whole_segment,
  // A Git delta against the segment at the same offset of the old file.
  delta_segment,
  // No fields. It ends the first frame of a base's stream, so that frame is never empty.
  end_header,
};

}  // namespace weir::bench::floor
