#pragma once

#include <deque>
#include <mutex>
#include <optional>

#include "platform/file.h"

namespace weir::net {

// The connections whose suspended responses are due to continue, oldest first. Thread-safe. It
// takes no other lock, so push() may be called under any.
class ResumeQueue {
 public:
  ResumeQueue();

  void push(uint64_t connection_id);
  std::optional<uint64_t> try_pop();

  // The descriptor is readable while the queue is not empty.
  int get_descriptor() const { return event_.get(); }

 private:
  const FileDescriptor event_;
  std::mutex mutex_;
  std::deque<uint64_t> connection_ids_;
};

}  // namespace weir::net
