#include "platform/stop_signal.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <csignal>

#include "util/error.h"

namespace weir {
namespace {

int stop_event = -1;  // Never read, so it stays readable once it has been written.

void handle_stop_signal(int /*signal*/) {
  const int saved_errno = errno;
  ::eventfd_write(stop_event, 1);
  errno = saved_errno;
}

}  // namespace

void catch_stop_signals() {
  stop_event = ::eventfd(0, EFD_CLOEXEC);
  if (stop_event < 0) {
    throw_system_error("create", "an event descriptor");
  }
  struct sigaction action{};
  action.sa_handler = handle_stop_signal;
  action.sa_flags = SA_RESTART | SA_RESETHAND;
  for (const int number : {SIGTERM, SIGINT, SIGHUP}) {
    struct sigaction previous{};
    ::sigaction(number, nullptr, &previous);
    // nohup ignores SIGHUP on purpose.
    if (number != SIGHUP || previous.sa_handler != SIG_IGN) {
      ::sigaction(number, &action, nullptr);
    }
  }
}

void request_process_stop() {
  handle_stop_signal(SIGTERM);
}

bool wait_for_stop_signal(Milliseconds timeout) {
  pollfd request{.fd = stop_event, .events = POLLIN};
  return ::poll(&request, 1, static_cast<int>(timeout.count())) > 0;
}

}  // namespace weir
