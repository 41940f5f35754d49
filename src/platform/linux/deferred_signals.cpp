#include "platform/deferred_signals.h"

#include <array>
#include <atomic>
#include <csignal>

namespace weir {
namespace {

constexpr std::array kSignals = {SIGINT, SIGTERM, SIGHUP};

std::array<struct sigaction, kSignals.size()> previous_actions{};
std::atomic<int> pending_signal = 0;

}  // namespace

DeferredSignals::DeferredSignals() {
  struct sigaction action{};
  action.sa_handler = [](int number) { pending_signal = number; };
  action.sa_flags = SA_RESTART | SA_RESETHAND;
  for (size_t index = 0; index < kSignals.size(); ++index) {
    ::sigaction(kSignals[index], nullptr, &previous_actions[index]);
    if (previous_actions[index].sa_handler == SIG_DFL) {
      ::sigaction(kSignals[index], &action, nullptr);
    }
  }
}

DeferredSignals::~DeferredSignals() {
  for (size_t index = 0; index < kSignals.size(); ++index) {
    ::sigaction(kSignals[index], &previous_actions[index], nullptr);
  }
  if (const int number = pending_signal.exchange(0)) {
    std::raise(number);
  }
}

}  // namespace weir
