#include "net/server/resume_queue.h"

#include <sys/eventfd.h>

namespace weir::net {

ResumeQueue::ResumeQueue() : event_(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {}

void ResumeQueue::push(uint64_t connection_id) {
  const std::scoped_lock lock(mutex_);
  connection_ids_.push_back(connection_id);
  if (connection_ids_.size() == 1) {
    ::eventfd_write(event_.get(), 1);
  }
}

std::optional<uint64_t> ResumeQueue::try_pop() {
  const std::scoped_lock lock(mutex_);
  if (connection_ids_.empty()) {
    return std::nullopt;
  }
  const uint64_t connection_id = connection_ids_.front();
  connection_ids_.pop_front();
  if (connection_ids_.empty()) {
    eventfd_t count = 0;
    ::eventfd_read(event_.get(), &count);
  }
  return connection_id;
}

}  // namespace weir::net
