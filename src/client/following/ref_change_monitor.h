// The followers of one host store that have the same patterns share one watch. The holder of a lock
// on a file runs it, appends a line with the name of each changed ref, and touches the file for
// each frame. An empty line stands for unknown changes. Every follower reads that file.

#pragma once

#include <functional>
#include <mutex>

#include "client/sources/fetch_context.h"
#include "platform/threads.h"

namespace weir::client {

// Lets a follower start at once after a push, and list no refs while none changes. Thread-safe.
class RefChangeMonitor {
 public:
  // `context` has a host store. `handle_change` gets each line, on a thread of the monitor.
  RefChangeMonitor(FetchContext context, std::vector<std::string> patterns,
                   std::function<void(const std::string&)> handle_change);

  // Call it before listing the refs. Returns false only if a node has recently confirmed that none
  // has changed since the previous call.
  bool take_change();

 private:
  void poll_file(const std::stop_token& stop_token);
  void run_watch(const std::stop_token& stop_token);
  void read_changes();

  const FetchContext context_;
  const std::vector<std::string> patterns_;
  const std::function<void(const std::string&)> handle_change_;

  // Only the thread of `task_` uses these three.
  std::optional<File> file_;
  uint64_t read_offset_ = 0;
  Deadline next_watch_time_;

  std::mutex mutex_;  // Guards the next two fields.
  bool has_change_ = true;
  int64_t frame_unix_time_ = 0;
  PeriodicTask task_;
};

}  // namespace weir::client
