#include "client/following/ref_change_monitor.h"

#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include "client/following/follow_schedule.h"
#include "client/host_store/host_store.h"
#include "client/transport/watch.h"
#include "platform/file_status.h"
#include "platform/file_system.h"

namespace weir::client {
namespace {

// A node sends a frame every 1.5 s.
constexpr int64_t kMaxFrameAgeSeconds = 4;
constexpr Milliseconds kFilePollInterval{250};
// A longer file is removed, and the followers continue in a new one.
constexpr uint64_t kMaxFileBytes = kMebibyte;

}  // namespace

RefChangeMonitor::RefChangeMonitor(FetchContext context, std::vector<std::string> patterns,
                                   std::function<void(const std::string&)> handle_change)
    : context_(std::move(context)),
      patterns_(std::move(patterns)),
      handle_change_(std::move(handle_change)),
      task_("ref watch", kFilePollInterval, std::bind_front(&RefChangeMonitor::poll_file, this)) {}

bool RefChangeMonitor::take_change() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(has_change_, false) ||
         std::abs(get_current_file_time().seconds - frame_unix_time_) > kMaxFrameAgeSeconds;
}

void RefChangeMonitor::poll_file(const std::stop_token& stop_token) {
  try {
    if (!file_ || get_file_status(*file_).link_count == 0) {
      file_ = context_.host_store->get_directory().try_create_lock_file(
          fmt::format("watches/{:x}", compute_checksum(fmt::to_string(fmt::join(patterns_, " ")))));
      read_offset_ = 0;
    }
    if (!file_) {
      return;
    }
    read_changes();
    if (Clock::now() >= next_watch_time_ && file_->try_lock()) {
      run_watch(stop_token);
      file_.reset();
    }
  } catch (const Error&) {
    // Another follower may take over. This one polls meanwhile, and reports what is wrong.
    next_watch_time_ = get_deadline_after(kFollowPollInterval);
    file_.reset();
  }
}

void RefChangeMonitor::run_watch(const std::stop_token& stop_token) {
  Remote remote = context_.remote.with_stop_token(stop_token);
  Progress progress;
  std::string lines = "\n";  // The changes before the first frame are unknown.
  const auto handle_events = [&](std::span<const RefEvent> events, uint64_t /*position*/) {
    for (const RefEvent& event : events) {
      lines += event.ref + '\n';
    }
    const FileStatus status = get_file_status(*file_);
    file_->write_at(status.size, std::exchange(lines, {}));
    try_touch_file(*file_);
    read_changes();
    if (status.link_count > 0 && status.size > kMaxFileBytes) {
      remove_file(file_->get_path());
    }
    return status.link_count > 0;
  };
  watch_refs(remote, progress, patterns_, std::nullopt, handle_events);
}

void RefChangeMonitor::read_changes() {
  const FileStatus status = get_file_status(*file_);
  Bytes lines(status.size - std::min(status.size, read_offset_), '\0');
  file_->read_at(read_offset_, lines);
  lines.resize(lines.rfind('\n') + 1);
  read_offset_ += lines.size();
  std::unique_lock lock(mutex_);
  has_change_ |= !lines.empty();
  frame_unix_time_ = status.modification_time.seconds;
  lock.unlock();
  if (!lines.empty()) {
    lines.pop_back();
    for (const auto line : absl::StrSplit(lines, '\n')) {
      handle_change_(std::string(line));
    }
  }
}

}  // namespace weir::client
