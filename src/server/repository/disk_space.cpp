#include "server/repository/disk_space.h"

#include <sys/statvfs.h>

#include "util/error.h"
#include "util/text.h"

namespace weir::server {
namespace {

constexpr uint64_t kMaintenanceReserveDivisor = 4;
// Left for the log and the state, and for the files of the writes in progress.
constexpr uint64_t kMinFreeInodeCount = 64;

bool lacks_inodes(const Path& directory) {
  struct statvfs status = {};
  if (::statvfs(directory.c_str(), &status) != 0 || status.f_files == 0 ||
      status.f_favail >= kMinFreeInodeCount) {
    return false;
  }
  if (status.f_favail > 0) {
    return true;
  }
  // A file system with no table of inodes may always report that none is free.
  try {
    File::create_anonymous(directory);
    return false;
  } catch (const Error&) {
    return true;
  }
}

std::filesystem::space_info read_space(const Path& directory) {
  std::filesystem::space_info space = std::filesystem::space(directory);
  if (lacks_inodes(directory)) {
    space.available = 0;
  }
  return space;
}

}  // namespace

DiskSpace::Allocation::Allocation(const DiskSpace& disk, uint64_t size_bytes, SpaceUse use)
    : disk_(disk), size_bytes_(size_bytes) {
  const std::scoped_lock lock(disk.allocation_mutex_);
  disk.check_free_space(size_bytes, use);
  disk.allocated_bytes_ += size_bytes;
}

DiskSpace::DiskSpace(const Path& directory, uint64_t reserved_bytes)
    : DiskSpace([directory] { return read_space(directory); }, reserved_bytes) {
  directory_ = directory;
}

std::string DiskSpace::describe_shortage() const {
  return !directory_.empty() && lacks_inodes(directory_)
             ? "the disk is full (it has no free inodes)"
             : "the disk is full";
}

uint64_t DiskSpace::get_usable_bytes(SpaceUse use) const {
  const uint64_t available_bytes = get_available_bytes();
  return available_bytes - std::min(available_bytes, get_reserved_bytes(use) + allocated_bytes_);
}

void DiskSpace::check_free_space(uint64_t size_bytes, SpaceUse use) const {
  if (!has_free_space(size_bytes, use)) {
    const std::scoped_lock lock(mutex_);
    throw Error(ErrorCode::io_failure, "{}: {} is available, {} is reserved and {} is needed",
                shortage_cause_.empty() ? describe_shortage() : shortage_cause_,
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
