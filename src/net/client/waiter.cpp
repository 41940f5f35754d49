#include "net/client/waiter.h"

#include <absl/container/inlined_vector.h>
#include <sys/eventfd.h>

#include <algorithm>

#include "util/blocking.h"

namespace weir::net {

Waiter::Waiter(const ClientRequest& request, std::string origin)
    : request_(request), origin_(std::move(origin)) {}

void Waiter::check_request() {
  if (request_.stop_token.stop_requested()) {
    expire("the request was cancelled");
  }
  if (Clock::now() >= request_.deadline) {
    expire("the request timed out");
  }
}

bool Waiter::wait_for_any(std::span<pollfd> descriptors, Deadline return_time) {
  const Deadline stall_deadline = get_deadline_after(request_.stall_timeout);
  const Deadline deadline =
      std::min({request_.deadline, stall_deadline, connect_deadline_, return_time});
  while (true) {
    check_request();
    const Deadline check_time = request_.is_server_alive
                                    ? get_deadline_after(request_.liveness_check_interval)
                                    : Deadline::max();
    if (poll_until(descriptors, std::min(deadline, check_time))) {
      return true;
    }
    const Deadline now = Clock::now();
    if (now >= connect_deadline_) {
      expire("connecting timed out");
    }
    if (now >= stall_deadline) {
      expire("the request timed out");
    }
    if (now >= return_time) {
      return false;
    }
    if (now >= check_time && !request_.is_server_alive() && !poll_until(descriptors, now)) {
      expire("the server does not answer");
    }
  }
}

void Waiter::wait_for(const FileDescriptor& descriptor, short events) {
  pollfd request{.fd = descriptor.get(), .events = events};
  wait_for_any({&request, 1});
}

bool Waiter::poll_until(std::span<pollfd> descriptors, Deadline deadline) {
  if (request_.stop_token.stop_possible() && !stop_event_.is_open()) {
    stop_event_ = create_event();
  }
  const std::stop_callback wake_on_stop(request_.stop_token,
                                        [&] { ::eventfd_write(stop_event_.get(), 1); });
  absl::InlinedVector<pollfd, 2> requests(descriptors.begin(), descriptors.end());
  requests.push_back({.fd = stop_event_.get(), .events = POLLIN});

  const BlockingScope blocking;
  const auto timeout = std::clamp<Milliseconds>(
      std::chrono::ceil<Milliseconds>(deadline - Clock::now()), {}, std::chrono::hours(1));
  if (::poll(requests.data(), requests.size(), static_cast<int>(timeout.count())) <= 0) {
    return false;
  }
  std::copy_n(requests.begin(), descriptors.size(), descriptors.begin());
  return std::ranges::any_of(descriptors, [](const pollfd& entry) { return entry.revents != 0; });
}

void Waiter::expire(std::string_view cause) {
  has_expired_ = true;
  fail(cause);
}

void Waiter::fail(std::string_view cause) const {
  throw Error(ErrorCode::unavailable, "{}: {}", origin_, cause);
}

FileDescriptor create_event() {
  FileDescriptor event(::eventfd(0, EFD_CLOEXEC));
  if (!event.is_open()) {
    throw Error(ErrorCode::unavailable, "cannot create an eventfd: {}",
                std::generic_category().message(errno));
  }
  return event;
}

}  // namespace weir::net
