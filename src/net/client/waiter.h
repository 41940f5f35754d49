#pragma once

#include <poll.h>

#include <span>

#include "net/http_client.h"

namespace weir::net {

// Does every wait of one request, and so applies its timeouts, liveness check and cancellation.
class Waiter {
 public:
  // `request` must outlive it. `origin` starts every error message.
  Waiter(const ClientRequest& request, std::string origin);

  // Between these two calls the request's connect timeout applies as well.
  void begin_connecting() { connect_deadline_ = get_deadline_after(request_.connect_timeout); }
  void end_connecting() { connect_deadline_ = Deadline::max(); }

  // Throws if the request is cancelled or past its deadline.
  void check_request();
  // Returns true when one of `descriptors` has an event, or false at `return_time`.
  bool wait_for_any(std::span<pollfd> descriptors, Deadline return_time = Deadline::max());
  void wait_for(const FileDescriptor& descriptor, short events);

  // True after a timeout, a cancellation or a failed liveness check.
  bool has_expired() const { return has_expired_; }
  // Throws unavailable.
  [[noreturn]] void fail(std::string_view cause) const;

 private:
  [[noreturn]] void expire(std::string_view cause);
  // Returns false at `deadline`, and may do so earlier.
  bool poll_until(std::span<pollfd> descriptors, Deadline deadline);

  const ClientRequest& request_;
  const std::string origin_;
  Deadline connect_deadline_ = Deadline::max();
  bool has_expired_ = false;
  FileDescriptor stop_event_;  // Opened at the first wait of a request that can be cancelled.
};

// Returns an eventfd, which poll() reports as readable after eventfd_write().
FileDescriptor create_event();

}  // namespace weir::net
