#include "server/http/outage_wait.h"

#include <thread>

#include "util/blocking.h"
#include "util/text.h"

namespace weir::server {
namespace {

// The object store's hint grows with the age of its outage, and passes this after 40 s.
constexpr std::chrono::seconds kMaxShortOutageHint{3};
constexpr Milliseconds kRetryInterval{500};

Error add_retry_text(const Error& outage, std::string_view prefix) {
  return Error(ErrorCode::unavailable, "{}{}; retry after {} s", prefix, outage.what(),
               outage.get_retry_after().count())
      .with_retry_after(outage.get_retry_after());
}

}  // namespace

OutageWait::~OutageWait() {
  budget_.waiting_count -= has_waited_ ? 1 : 0;
  budget_.extended_count -= is_extended_ ? 1 : 0;
}

void OutageWait::wait_for_retry(const Error& outage) {
  if (!has_waited_) {
    if (!may_begin_waiting(outage)) {
      throw add_retry_text(outage, "");
    }
    has_waited_ = true;
    ++budget_.waiting_count;
  }
  const Clock::duration read_duration = get_read_duration();
  if (read_duration >= budget_.timeout) {
    try_extend_timeout();
  }
  if (const Milliseconds timeout = is_extended_ ? budget_.pack_timeout : budget_.timeout;
      read_duration >= timeout) {
    throw add_retry_text(
        outage, fmt::format("a read timed out after {} (admission.{}): ", format_duration(timeout),
                            is_extended_ ? "pack_outage_timeout" : "outage_timeout"));
  }
  const BlockingScope blocking;
  std::this_thread::sleep_for(Backoff(kRetryInterval, kRetryInterval).get_next_delay());
  response_.check_client_connected();
}

void OutageWait::try_extend_timeout() {
  if (is_extended_ || !has_payload_ || budget_.pack_timeout <= budget_.timeout) {
    return;
  }
  is_extended_ = ++budget_.extended_count <= budget_.max_waiting_count;
  budget_.extended_count -= is_extended_ ? 0 : 1;
}

bool OutageWait::may_begin_waiting(const Error& outage) const {
  switch (policy_) {
    case Policy::never:
      return false;
    case Policy::after_start:
      return !response_.can_send_error();
    case Policy::from_start:
      break;
  }
  return has_payload_ || (outage.get_retry_after() <= kMaxShortOutageHint &&
                          budget_.waiting_count < budget_.max_waiting_count);
}

}  // namespace weir::server
