#pragma once

#include "platform/file_status.h"

namespace weir::client {

// The fields of a file's status that Git's index caches, each truncated to 32 bits. All zero means
// that the file has to be read to learn whether it changed.
struct StatData {
  uint32_t ctime_seconds = 0;
  uint32_t ctime_nanoseconds = 0;
  uint32_t mtime_seconds = 0;
  uint32_t mtime_nanoseconds = 0;
  uint32_t device = 0;
  uint32_t inode = 0;
  uint32_t user_id = 0;
  uint32_t group_id = 0;
  uint32_t size = 0;

  static StatData from_status(const FileStatus& status);

  // Whether `status` shows the same version of the file. The device is ignored, as in Git, because
  // it can change across a reboot.
  bool matches(const FileStatus& status) const;

  bool operator==(const StatData&) const = default;
};

}  // namespace weir::client
