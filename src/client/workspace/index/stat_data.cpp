#include "client/workspace/index/stat_data.h"

namespace weir::client {
namespace {

// Git stores this for a nonzero multiple of 4 GiB, because a size of 0 marks an unverified entry.
constexpr uint32_t kWrappedSize = 0x80000000;

}  // namespace

StatData StatData::from_status(const FileStatus& status) {
  const auto size = static_cast<uint32_t>(status.size);
  const FileId id = get_git_file_id(status);
  return {
      .ctime_seconds = static_cast<uint32_t>(status.git_ctime.seconds),
      .ctime_nanoseconds = static_cast<uint32_t>(status.git_ctime.nanoseconds),
      .mtime_seconds = static_cast<uint32_t>(status.modification_time.seconds),
      .mtime_nanoseconds = static_cast<uint32_t>(status.modification_time.nanoseconds),
      .device = static_cast<uint32_t>(id.device),
      .inode = static_cast<uint32_t>(id.inode),
      .user_id = status.owner_id,
      .group_id = status.group_id,
      .size = size == 0 && status.size != 0 ? kWrappedSize : size,
  };
}

bool StatData::matches(const FileStatus& status) const {
  StatData current = from_status(status);
  current.device = device;
  return current == *this;
}

}  // namespace weir::client
