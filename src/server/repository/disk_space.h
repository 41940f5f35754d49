#pragma once

#include "util/file.h"

namespace weir::server {

// The free space of the data directory. New segments must leave a reserve, so that the log and the
// state stay writable and the node keeps its vote when the disk fills. Thread-safe.
class DiskSpace {
 public:
  DiskSpace(Path directory, uint64_t reserved_bytes)
      : directory_(std::move(directory)), reserved_bytes_(reserved_bytes) {}

  uint64_t get_capacity_bytes() const { return std::filesystem::space(directory_).capacity; }
  uint64_t get_available_bytes() const { return std::filesystem::space(directory_).available; }

  // Whether `size_bytes` more would leave the reserve untouched.
  bool has_room(uint64_t size_bytes = 0) const;
  // Throws io_failure unless has_room(size_bytes).
  void check_room(uint64_t size_bytes = 0) const;

 private:
  const Path directory_;
  const uint64_t reserved_bytes_;
};

}  // namespace weir::server
