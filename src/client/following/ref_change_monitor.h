#pragma once

#include <functional>
#include <mutex>

#include "client/transport/remote.h"
#include "platform/threads.h"

namespace weir::client {

// Holds a watch of the followed refs on a thread of its own, so that a follower starts at once
// after a push, and lists no refs while none changes. Thread-safe.
class RefChangeMonitor {
 public:
  // `handle_change` gets the name of each changed ref, on that thread.
  RefChangeMonitor(Remote remote, std::vector<std::string> patterns,
                   std::function<void(const std::string&)> handle_change);

  // Call it before listing the refs. Returns false only if a node has recently confirmed that none
  // has changed since the previous call.
  bool take_change(Clock::time_point now);

 private:
  void watch_refs_until_error(const std::stop_token& stop_token);

  const Remote remote_;
  const std::vector<std::string> patterns_;
  const std::function<void(const std::string&)> handle_change_;

  std::mutex mutex_;  // Guards the next two fields.
  bool has_change_ = true;
  Clock::time_point frame_time_;
  PeriodicTask task_;
};

}  // namespace weir::client
