#pragma once

#include <absl/container/flat_hash_set.h>
#include <zstd.h>

#include <optional>

#include "bench/floor/stream_format.h"
#include "git/hasher.h"
#include "platform/file.h"
#include "util/c_pointer.h"

namespace weir::bench::floor {

using PathSet = absl::flat_hash_set<std::string>;

// Applies the frames of one stream to the current directory. It overwrites each file in place, and
// keeps no object, index or log. Throws corruption if a result does not have its id.
class FrameApplier {
 public:
  // Leaves the files in `skipped_paths` alone. The set must outlive the applier.
  explicit FrameApplier(const PathSet& skipped_paths);

  // `frame` includes its header. Returns the paths of its skip_file records.
  PathSet apply_frame(ByteView frame);

 private:
  struct OpenFile {
    FileDescriptor descriptor;
    uint64_t old_size = 0;
    uint64_t size = 0;
    uint64_t offset = 0;
    git::ObjectId id;
    git::Hasher hasher;
  };

  ByteView decompress_frame(ByteView frame);
  void begin_file(Decoder& records);
  FileDescriptor open_file(mode_t creation_mode);
  ByteView apply_segment_delta(ByteView delta);
  void write_segment(ByteView content);

  const PathSet& skipped_paths_;
  CPointer<ZSTD_DCtx, ZSTD_freeDCtx> decompressor_;
  Bytes records_;
  Bytes base_;
  Bytes result_;
  // The directory of the last file. Files arrive in path order, so most lookups have one component.
  std::string directory_path_;
  FileDescriptor directory_;
  std::string path_;
  // Empty while the segments of a skipped file pass.
  std::optional<OpenFile> file_;
};

}  // namespace weir::bench::floor
