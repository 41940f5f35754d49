#pragma once

#include <absl/container/flat_hash_set.h>
#include <liburing.h>
#include <zstd.h>

#include <memory>
#include <vector>

#include "bench/floor/stream_format.h"
#include "git/hasher.h"
#include "platform/file.h"
#include "util/c_pointer.h"

namespace weir::bench::floor {

using PathSet = absl::flat_hash_set<std::string>;

// Applies the frames of one stream to the current directory. It overwrites each file in place, and
// keeps no object, index or log. Throws corruption if a result does not have its id.
//
// The bases of many segments are read with one system call. If they are not cached, the kernel then
// merges the reads of files that are adjacent on the disk.
class FrameApplier {
 public:
  // Leaves the files in `skipped_paths` alone. The set must outlive the applier.
  explicit FrameApplier(const PathSet& skipped_paths);
  FrameApplier(FrameApplier&&) = delete;
  ~FrameApplier() { io_uring_queue_exit(&ring_); }

  // `frame` includes its header. Returns the paths of its skip_file records.
  PathSet apply_frame(ByteView frame);

 private:
  struct OpenFile {
    FileDescriptor descriptor;
    uint64_t old_size = 0;
    uint64_t size = 0;
    uint64_t queued_segment_count = 0;
    uint64_t written_bytes = 0;
    git::ObjectId id;
    git::Hasher hasher;
  };

  struct QueuedSegment {
    std::shared_ptr<OpenFile> file;
    // A part of the frame: the content, or a delta if `base` is not empty.
    ByteView data;
    ByteView base;
  };

  ByteView decompress_frame(ByteView frame);
  void begin_file(Decoder& records);
  FileDescriptor open_file(const std::string& path, mode_t creation_mode);
  void queue_segment(ByteView data, bool is_delta);
  void write_queued_segments();
  static void write_segment(OpenFile& file, ByteView content);

  const PathSet& skipped_paths_;
  CPointer<ZSTD_DCtx, ZSTD_freeDCtx> decompressor_;
  io_uring ring_{};
  Bytes records_;
  std::vector<QueuedSegment> queued_segments_;
  // The bases of the queued segments fill the first `queued_base_bytes_`.
  Bytes bases_;
  size_t queued_base_bytes_ = 0;
  Bytes result_;
  // The directory of the last file. Files arrive in path order, so most lookups have one component.
  std::string directory_path_;
  FileDescriptor directory_;
  // Null while the segments of a skipped file pass.
  std::shared_ptr<OpenFile> file_;
};

}  // namespace weir::bench::floor
