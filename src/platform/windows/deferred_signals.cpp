#include "platform/deferred_signals.h"

#include <windows.h>

#include <atomic>

namespace weir {
namespace {

std::atomic<bool> is_stop_pending = false;

// It runs on a thread of its own. For a closed console, the process ends when it returns.
BOOL WINAPI defer_stop(DWORD event) {
  if (is_stop_pending.exchange(true)) {
    return FALSE;
  }
  if (event != CTRL_C_EVENT && event != CTRL_BREAK_EVENT) {
    ::Sleep(INFINITE);
  }
  return TRUE;
}

}  // namespace

DeferredSignals::DeferredSignals() {
  ::SetConsoleCtrlHandler(defer_stop, TRUE);
}

DeferredSignals::~DeferredSignals() {
  if (is_stop_pending.exchange(true)) {
    ::ExitProcess(STATUS_CONTROL_C_EXIT);
  }
  ::SetConsoleCtrlHandler(defer_stop, FALSE);
  is_stop_pending = false;
}

}  // namespace weir
