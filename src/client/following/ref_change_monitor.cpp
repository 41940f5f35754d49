#include "client/following/ref_change_monitor.h"

#include "client/following/follow_schedule.h"
#include "client/transport/watch.h"

namespace weir::client {
namespace {

// A node sends a frame every 1.5 s.
constexpr std::chrono::seconds kMaxFrameAge{4};

}  // namespace

RefChangeMonitor::RefChangeMonitor(Remote remote, std::vector<std::string> patterns,
                                   std::function<void(const std::string&)> handle_change)
    : remote_(std::move(remote)),
      patterns_(std::move(patterns)),
      handle_change_(std::move(handle_change)),
      task_("ref watch", kFollowPollInterval,
            std::bind_front(&RefChangeMonitor::watch_refs_until_error, this)) {}

bool RefChangeMonitor::take_change(Clock::time_point now) {
  const std::scoped_lock lock(mutex_);
  return std::exchange(has_change_, false) || now - frame_time_ > kMaxFrameAge;
}

void RefChangeMonitor::watch_refs_until_error(const std::stop_token& stop_token) {
  Remote remote = remote_.with_stop_token(stop_token);
  Progress progress;
  bool is_first_frame = true;  // The changes before it are unknown.
  const auto handle_events = [&](std::span<const RefEvent> events, uint64_t /*position*/) {
    std::unique_lock lock(mutex_);
    has_change_ |= std::exchange(is_first_frame, false) || !events.empty();
    frame_time_ = Clock::now();
    lock.unlock();
    for (const RefEvent& event : events) {
      handle_change_(event.ref);
    }
    return true;
  };
  try {
    watch_refs(remote, progress, patterns_, std::nullopt, handle_events);
  } catch (const Error&) {
    return;  // The follower polls meanwhile, and reports what is wrong.
  }
}

}  // namespace weir::client
