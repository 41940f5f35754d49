#include "server/repository/disk_space.h"

#include "util/error.h"
#include "util/text.h"

namespace weir::server {

bool DiskSpace::has_room(uint64_t size_bytes) const {
  const uint64_t available_bytes = get_available_bytes();
  return available_bytes >= reserved_bytes_ && available_bytes - reserved_bytes_ >= size_bytes;
}

void DiskSpace::check_room(uint64_t size_bytes) const {
  if (!has_room(size_bytes)) {
    throw Error(ErrorCode::io_failure,
                "the disk is full: {} is available, {} is reserved and {} is needed",
                format_byte_count(get_available_bytes()), format_byte_count(reserved_bytes_),
                format_byte_count(size_bytes));
  }
}

}  // namespace weir::server
