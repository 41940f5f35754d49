#pragma once

#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "platform/file.h"

namespace weir::client {

struct MoveHistory {
  Path location;  // The present path.
  uint64_t move_count = 0;
  // When the last two moves were noticed, in the clock ticks since boot that /proc uses for the
  // start of a process. They are 0 if there was no such move.
  uint64_t last_move_ticks = 0;
  uint64_t previous_move_ticks = 0;
};

// Notices each rename of an ancestor of a directory, also one that is reverted. Where inotify is
// unavailable, it notices only a changed path. Thread-safe.
class MoveMonitor {
 public:
  // `locate` returns the present path of the directory.
  explicit MoveMonitor(std::function<Path()> locate);

  // The result includes every rename that ended before the call.
  MoveHistory get_history();

 private:
  void watch_ancestors();
  bool read_move_events() const;
  void wait_for_moves(const std::stop_token& stop_token);

  const std::function<Path()> locate_;
  const FileDescriptor events_;

  std::mutex mutex_;
  MoveHistory history_;
  std::vector<int> watches_;
  std::jthread thread_;  // Keeps the times of moves accurate.
};

}  // namespace weir::client
