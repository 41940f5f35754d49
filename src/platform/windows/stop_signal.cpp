#include "platform/stop_signal.h"

#include <windows.h>

namespace weir {
namespace {

HANDLE get_stop_event() {
  static const HANDLE event = ::CreateEventW(nullptr, /*bManualReset=*/TRUE, FALSE, nullptr);
  return event;
}

BOOL WINAPI handle_stop_signal(DWORD /*event*/) {
  const bool is_first = !wait_for_stop_signal({});
  request_process_stop();
  return is_first;
}

}  // namespace

void catch_stop_signals() {
  ::SetConsoleCtrlHandler(handle_stop_signal, TRUE);
}

void request_process_stop() {
  ::SetEvent(get_stop_event());
}

bool wait_for_stop_signal(Milliseconds timeout) {
  return ::WaitForSingleObject(get_stop_event(), static_cast<DWORD>(timeout.count())) ==
         WAIT_OBJECT_0;
}

}  // namespace weir
