#include "client/following/follow_throttle.h"

#include <fcntl.h>

#include <thread>

namespace weir::client {
namespace {

constexpr Milliseconds kHostPollInterval{500};

// A command holds a lock of HostStore::get_locks() while it downloads.
bool has_running_download(HostStore& host_store) {
  const std::optional<File> file = File::open_if_exists(
      host_store.get_directory().get_options().user_directory / "locks", OpenMode::read);
  struct flock range{.l_type = F_RDLCK, .l_whence = SEEK_SET};
  return file && ::fcntl(file->get_descriptor(), F_OFD_GETLK, &range) == 0 &&
         range.l_type != F_UNLCK;
}

}  // namespace

void FollowThrottle::wait_for_idle_host() const {
  while (has_running_download(host_store_)) {
    std::this_thread::sleep_for(kHostPollInterval);
  }
}

void FollowThrottle::add_received(TransferPhase phase, uint64_t /*object_count*/,
                                  uint64_t byte_count) {
  if (byte_count == 0) {
    return;
  }
  if (phase == TransferPhase::history) {
    charge_bytes(byte_count);
  }
  const std::chrono::duration<double> cost(static_cast<double>(byte_count) /
                                           static_cast<double>(bytes_per_second_));
  std::unique_lock lock(mutex_);
  paid_time_ = std::max(paid_time_, Clock::now()) + duration_cast<Clock::duration>(cost);
  const Clock::time_point resume_time = paid_time_;
  lock.unlock();
  std::this_thread::sleep_until(resume_time);
  wait_for_idle_host();
}

void FollowThrottle::charge_bytes(uint64_t byte_count) {
  const auto charged_bytes = static_cast<int64_t>(byte_count);
  if (remaining_bytes_.fetch_sub(charged_bytes) < charged_bytes) {
    throw Error(
        ErrorCode::limit_exceeded,
        "followed data would exceed an eighth of weir.cacheSize, or half of the free disk space");
  }
}

}  // namespace weir::client
