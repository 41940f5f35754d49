#pragma once

#include "server/repository/disk_space.h"

namespace weir::server {

// Passes a stream on. On request, it first reads the rest of the stream into an unnamed file.
class ReadAheadSource final : public Source {
 public:
  // The file is in `directory`, whose free space `disk` reports. The references must outlive this.
  ReadAheadSource(Source& source, const Path& directory, const DiskSpace& disk)
      : source_(source), directory_(directory), disk_(disk) {}

  size_t read(MutableByteView buffer) override;

  // Stops early at a size limit, or if the disk is full or fails. Throws the errors of `source`.
  // Only the first call has an effect.
  void read_ahead();

 private:
  bool try_append(ByteView data);

  Source& source_;
  const Path& directory_;
  const DiskSpace& disk_;
  bool has_read_ahead_ = false;
  std::optional<File> file_;
  uint64_t file_bytes_ = 0;
  uint64_t file_offset_ = 0;
  Bytes unwritten_bytes_;  // They follow the file's content in the stream.
};

}  // namespace weir::server
