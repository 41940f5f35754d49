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

void OutageWait::wait_for_retry(const Error& outage) {
  if (!has_waited_) {
    if (!may_begin_waiting(outage)) {
      throw add_retry_text(outage, "");
    }
    has_waited_ = true;
    ++budget_.waiting_count;
  }
  if (get_read_duration() >= budget_.timeout) {
    throw add_retry_text(outage,
                         fmt::format("a read timed out after {} (admission.outage_timeout): ",
                                     format_duration(budget_.timeout)));
  }
  const BlockingScope blocking;
  std::this_thread::sleep_for(Backoff(kRetryInterval, kRetryInterval).get_next_delay());
  response_.check_client_connected();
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
