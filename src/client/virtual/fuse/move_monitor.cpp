#include "client/virtual/fuse/move_monitor.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/inotify.h>
#include <unistd.h>

#include <algorithm>

#include "client/virtual/tree/node.h"

namespace weir::client {
namespace {

constexpr int kPollIntervalMs = 1000;

uint64_t get_ticks_since_boot() {
  timespec time{};
  ::clock_gettime(CLOCK_BOOTTIME, &time);
  return to_file_time(time) / (kNanosecondsPerSecond / ::sysconf(_SC_CLK_TCK));
}

}  // namespace

MoveMonitor::MoveMonitor(std::function<Path()> locate)
    : locate_(std::move(locate)),
      events_(::inotify_init1(IN_NONBLOCK | IN_CLOEXEC)),
      history_{locate_()} {
  if (!events_.is_open()) {
    spdlog::warn("inotify is unavailable, so a reverted rename of an ancestor is not noticed");
  }
  watch_ancestors();
  thread_ = std::jthread([this](const std::stop_token& token) { wait_for_moves(token); });
}

MoveHistory MoveMonitor::get_history() {
  const std::scoped_lock lock(mutex_);
  const bool has_events = read_move_events();
  Path location = locate_();
  const bool has_new_location = location != history_.location;
  if (has_events || has_new_location) {
    history_.location = std::move(location);
    watch_ancestors();
    const uint64_t ticks = get_ticks_since_boot();
    // The kernel merges the events of a rename and its reversal.
    history_.previous_move_ticks = has_new_location ? history_.last_move_ticks : ticks;
    history_.last_move_ticks = ticks;
    ++history_.move_count;
  }
  return history_;
}

void MoveMonitor::watch_ancestors() {
  std::vector<int> watches;
  for (Path path = history_.location.parent_path(); path.has_relative_path();
       path = path.parent_path()) {
    watches.push_back(::inotify_add_watch(events_.get(), path.c_str(), IN_MOVE_SELF));
  }
  for (const int watch : watches_) {
    if (std::ranges::count(watches, watch) == 0) {
      ::inotify_rm_watch(events_.get(), watch);
    }
  }
  watches_ = std::move(watches);
}

// An event of a watched directory itself has no name, and so a fixed size.
bool MoveMonitor::read_move_events() const {
  bool has_move = false;
  inotify_event event{};
  while (::read(events_.get(), &event, sizeof(event)) > 0) {
    has_move |= (event.mask & (IN_MOVE_SELF | IN_Q_OVERFLOW)) != 0;
  }
  return has_move;
}

void MoveMonitor::wait_for_moves(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    pollfd request{.fd = events_.get(), .events = POLLIN};
    ::poll(&request, 1, kPollIntervalMs);
    try {
      get_history();
    } catch (const std::exception& error) {
      spdlog::warn("cannot locate the mount: {}", error.what());
    }
  }
}

}  // namespace weir::client
