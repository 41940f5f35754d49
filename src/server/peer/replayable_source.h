#pragma once

#include "server/repository/disk_space.h"

namespace weir::server {

// Passes a stream on, and copies it to an unnamed file so that it can be read again. If the disk
// is full or fails, it discards the copy and the stream goes on.
class ReplayableSource final : public Source {
 public:
  // The file is in `directory`, whose free space `disk` reports. The references must outlive this.
  ReplayableSource(Source& source, const Path& directory, const DiskSpace& disk);

  size_t read(MutableByteView buffer) override;

  // Returns false if the copy was given up, or if `source` has failed.
  bool try_rewind();
  bool can_rewind() const { return copy_.has_value(); }
  // Returns what has been read, at position 0, unless the copy was given up. No read may follow.
  std::optional<File> take_copy() { return std::exchange(copy_, std::nullopt); }

 private:
  void append_to_copy(ByteView data);

  Source& source_;
  const DiskSpace& disk_;
  std::optional<File> copy_;  // If set, it holds all that has been read from `source_`.
  uint64_t copied_bytes_ = 0;
  uint64_t offset_ = 0;
};

}  // namespace weir::server
