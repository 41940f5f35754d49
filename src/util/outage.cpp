#include "util/outage.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

namespace weir {
namespace {

thread_local OutageHandler* current_handler = nullptr;

}  // namespace

bool is_outage(const Error& error) {
  return error.get_code() == ErrorCode::unavailable && error.get_retry_after().count() > 0;
}

void retry_during_outage(absl::FunctionRef<void()> read) {
  OutageHandler* const handler = std::exchange(current_handler, nullptr);
  if (handler == nullptr) {
    read();
    return;
  }
  handler->read_start_time_ = Clock::now();
  handler->set_reading(true);
  const absl::Cleanup end_read = [&] {
    handler->set_reading(false);
    handler->read_start_time_ = Clock::time_point::max();
    current_handler = handler;
  };
  while (true) {
    try {
      read();
      return;
    } catch (const Error& error) {
      if (!is_outage(error)) {
        throw;
      }
      handler->wait_for_retry(error);
    }
  }
}

bool is_unreadable(const Error& error) {
  return error.get_code() == ErrorCode::unavailable || error.get_code() == ErrorCode::corruption;
}

bool run_unless_unreadable(absl::FunctionRef<void()> work) {
  try {
    work();
    return true;
  } catch (const Error& error) {
    if (!is_unreadable(error)) {
      throw;
    }
    return false;
  }
}

void skip_if_unreadable(absl::FunctionRef<void()> read) {
  retry_during_outage([&] { run_unless_unreadable(read); });
}

OutageHandler::OutageHandler() {
  current_handler = this;
}

OutageHandler::~OutageHandler() {
  current_handler = nullptr;
}

Clock::duration OutageHandler::get_read_duration() const {
  const Clock::time_point now = Clock::now();
  return now - std::min(now, read_start_time_.load());
}

}  // namespace weir
