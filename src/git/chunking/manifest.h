#pragma once

#include <vector>

#include "git/object_id.h"
#include "util/error.h"

namespace weir::git {

struct ChunkReference {
  ObjectId id;
  uint32_t size = 0;  // Of the content: from 1 to kMaxChunkBytes.

  bool operator==(const ChunkReference&) const = default;
};

// The chunks of a large blob, in the order of its content.
struct Manifest {
  std::vector<ChunkReference> chunks;
  uint32_t adler32 = 1;  // Of the whole content, for the trailer of its zlib stream.

  uint64_t compute_blob_size() const;
  Bytes encode() const;
  // Throws `error_code`.
  static Manifest decode(HashAlgorithm algorithm, ByteView encoded,
                         ErrorCode error_code = ErrorCode::corruption);

  bool operator==(const Manifest&) const = default;
};

struct ChunkedBlob {
  ObjectId id;
  Manifest manifest;
};

// The first chunks of a blob whose upload is in progress.
struct BlobPrefix {
  ObjectId id;
  uint64_t blob_size = 0;
  std::vector<ChunkReference> chunks;
};

}  // namespace weir::git
