#pragma once

#include <atomic>
#include <functional>
#include <mutex>

#include "platform/file.h"

namespace weir::server {

// Why a segment is written, which decides how much free space it must leave.
enum class SpaceUse : uint8_t {
  // Pushes, restores and merges leave the whole reserve.
  new_data,
  // Repair, and the rewrites that free space, leave a quarter of it for the log and the state. With
  // the default reserve the rest holds the largest rewrite, so they go on when pushes have stopped.
  maintenance,
};

// The free space of the data directory. Thread-safe.
class DiskSpace {
 public:
  using SpaceReader = std::function<std::filesystem::space_info()>;

  // Counts as used space while it lives, so that concurrent writers cannot overrun the reserve.
  class Allocation {
   public:
    // Throws io_failure unless `disk` has the space.
    Allocation(const DiskSpace& disk, uint64_t size_bytes, SpaceUse use);
    Allocation(Allocation&&) = delete;
    ~Allocation() { disk_.allocated_bytes_ -= size_bytes_; }

   private:
    const DiskSpace& disk_;
    const uint64_t size_bytes_;
  };

  DiskSpace(SpaceReader read_space, uint64_t reserved_bytes)
      : read_space_(std::move(read_space)), reserved_bytes_(reserved_bytes) {}
  // No space counts as available while the file system of `directory` lacks free inodes.
  DiskSpace(const Path& directory, uint64_t reserved_bytes);

  uint64_t get_capacity_bytes() const { return read_space_().capacity; }
  uint64_t get_available_bytes() const { return read_space_().available; }

  // Why no space, or too little, is available.
  std::string describe_shortage() const;

  // How much may still be written for `use`.
  uint64_t get_usable_bytes(SpaceUse use) const;
  bool has_free_space(uint64_t size_bytes = 1, SpaceUse use = SpaceUse::new_data) const {
    return size_bytes <= get_usable_bytes(use);
  }
  // Throws io_failure unless has_free_space().
  void check_free_space(uint64_t size_bytes = 1, SpaceUse use = SpaceUse::new_data) const;
  // Says why a shortage of space would be temporary, or is empty. Errors then give it as the cause.
  void set_shortage_cause(std::string cause) const;

 private:
  uint64_t get_reserved_bytes(SpaceUse use) const;

  const SpaceReader read_space_;
  const uint64_t reserved_bytes_;
  Path directory_;  // May be empty.
  mutable std::mutex
      allocation_mutex_;  // Held from the check of an allocation until it is counted.
  mutable std::atomic<uint64_t> allocated_bytes_ = 0;
  mutable std::mutex mutex_;  // Guards `shortage_cause_`.
  mutable std::string shortage_cause_;
};

}  // namespace weir::server
