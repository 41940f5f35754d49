#include "client/workspace/index/stat_data.h"

namespace weir::client {
namespace {

// Git stores this for a nonzero multiple of 4 GiB, because a size of 0 marks an unverified entry.
constexpr uint32_t kWrappedSize = 0x80000000;

}  // namespace

StatData StatData::from_status(const struct stat& status) {
  const auto size = static_cast<uint32_t>(status.st_size);
  return {
      .ctime_seconds = static_cast<uint32_t>(status.st_ctim.tv_sec),
      .ctime_nanoseconds = static_cast<uint32_t>(status.st_ctim.tv_nsec),
      .mtime_seconds = static_cast<uint32_t>(status.st_mtim.tv_sec),
      .mtime_nanoseconds = static_cast<uint32_t>(status.st_mtim.tv_nsec),
      .device = static_cast<uint32_t>(status.st_dev),
      .inode = static_cast<uint32_t>(status.st_ino),
      .user_id = status.st_uid,
      .group_id = status.st_gid,
      .size = size == 0 && status.st_size != 0 ? kWrappedSize : size,
  };
}

bool StatData::matches(const struct stat& status) const {
  StatData current = from_status(status);
  current.device = device;
  return current == *this;
}

}  // namespace weir::client
