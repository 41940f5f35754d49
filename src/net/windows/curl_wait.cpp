// curl_multi_poll() of libcurl 7.88 waits for the event FD_WRITE, which Winsock sets only after a
// send has failed for lack of space. After a send that just fills the buffer, it sleeps until its
// timeout. select() reports the state instead (journal/windows-client.md).

#include "net/curl_wait.h"

#include <algorithm>

namespace weir::net {
namespace {

// curl_multi_wakeup() and libcurl's timers cannot end a select().
constexpr Milliseconds kMaxSelectTime{20};

}  // namespace

void wait_for_transfers(CURLM* multi, Milliseconds timeout) {
  fd_set readable{};
  fd_set writable{};
  fd_set failed{};
  int max_socket = 0;
  curl_multi_fdset(multi, &readable, &writable, &failed, &max_socket);
  if (writable.fd_count == 0) {
    curl_multi_poll(multi, nullptr, 0, static_cast<int>(timeout.count()), nullptr);
    return;
  }
  failed = writable;  // Only this set reports a refused connection.
  const std::chrono::microseconds duration = std::min(timeout, kMaxSelectTime);
  const timeval limit{.tv_usec = static_cast<long>(duration.count())};
  ::select(0, &readable, &writable, &failed, &limit);
}

}  // namespace weir::net
