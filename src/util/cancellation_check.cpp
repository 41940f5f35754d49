#include "util/cancellation_check.h"

#include <utility>

namespace weir {
namespace {

constexpr Milliseconds kCheckInterval{100};

thread_local CancellationCheck* current_check = nullptr;

}  // namespace

CancellationCheck::CancellationCheck(std::function<void()> check)
    : check_(std::move(check)), outer_(std::exchange(current_check, this)) {}

CancellationCheck::~CancellationCheck() {
  current_check = outer_;
}

void CancellationCheck::throw_if_cancelled() {
  if (current_check != nullptr && Clock::now() >= current_check->next_check_time_) {
    current_check->check_();
    current_check->next_check_time_ = get_deadline_after(kCheckInterval);
  }
}

}  // namespace weir
