#include "client/workspace/checkout/deferred_signals.h"

#include <atomic>

namespace weir::client {
namespace {

std::atomic<int> pending_signal = 0;

}  // namespace

DeferredSignals::DeferredSignals() {
  struct sigaction action{};
  action.sa_handler = [](int number) { pending_signal = number; };
  action.sa_flags = SA_RESTART | SA_RESETHAND;
  for (size_t index = 0; index < kSignals.size(); ++index) {
    ::sigaction(kSignals[index], nullptr, &previous_actions_[index]);
    if (previous_actions_[index].sa_handler == SIG_DFL) {
      ::sigaction(kSignals[index], &action, nullptr);
    }
  }
}

DeferredSignals::~DeferredSignals() {
  for (size_t index = 0; index < kSignals.size(); ++index) {
    ::sigaction(kSignals[index], &previous_actions_[index], nullptr);
  }
  if (const int number = pending_signal.exchange(0)) {
    std::raise(number);
  }
}

}  // namespace weir::client
