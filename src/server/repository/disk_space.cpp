#include "server/repository/disk_space.h"

#include "util/error.h"
#include "util/text.h"

namespace weir::server {
namespace {

constexpr uint64_t kMaintenanceReserveDivisor = 4;

}  // namespace

DiskSpace::Allocation::Allocation(const DiskSpace& disk, uint64_t size_bytes, SpaceUse use)
    : disk_(disk), size_bytes_(size_bytes) {
  disk.check_free_space(size_bytes, use);
  disk.allocated_bytes_ += size_bytes;
}

uint64_t DiskSpace::get_usable_bytes(SpaceUse use) const {
  const uint64_t available_bytes = get_available_bytes();
  return available_bytes - std::min(available_bytes, get_reserved_bytes(use) + allocated_bytes_);
}

void DiskSpace::check_free_space(uint64_t size_bytes, SpaceUse use) const {
  if (!has_free_space(size_bytes, use)) {
    const std::scoped_lock lock(mutex_);
    throw Error(ErrorCode::io_failure, "{}: {} is available, {} is reserved and {} is needed",
                shortage_cause_.empty() ? "the disk is full" : shortage_cause_,
                format_byte_count(get_available_bytes()),
                format_byte_count(get_reserved_bytes(use) + allocated_bytes_),
                format_byte_count(size_bytes));
  }
}

void DiskSpace::set_shortage_cause(std::string cause) const {
  const std::scoped_lock lock(mutex_);
  shortage_cause_ = std::move(cause);
}

uint64_t DiskSpace::get_reserved_bytes(SpaceUse use) const {
  return use == SpaceUse::new_data ? reserved_bytes_ : reserved_bytes_ / kMaintenanceReserveDivisor;
}

}  // namespace weir::server
