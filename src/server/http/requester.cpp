#include "server/http/requester.h"

#include "net/queue_progress.h"
#include "util/codec.h"
#include "util/text.h"

namespace weir::server {
namespace {

// The greatest age that a request gets from its connection alone.
constexpr std::chrono::seconds kMaxConnectionAge{15};
constexpr Milliseconds kMaxStatedAge = std::chrono::hours(24);
// A stated start is used if the stated age confirms it within this time, which covers a queued TLS
// handshake. Otherwise one of the two wall clocks is wrong.
constexpr std::chrono::seconds kMaxStartError{10};
// Well above the spread of the starts in a storm (journal/admission.md).
constexpr std::chrono::microseconds kMaxLargeTransferDelay = std::chrono::seconds(10);

uint64_t read_start_us(const net::Headers& headers) {
  return parse_unsigned(headers.find(net::kSyncStartHeader).value_or("")).value_or(0);
}

std::optional<Clock::time_point> find_stated_start_time(const net::Headers& headers) {
  const auto age_ms = parse_unsigned(headers.find(net::kSyncAgeHeader).value_or(""));
  if (!age_ms) {
    return std::nullopt;
  }
  const Milliseconds age(std::min<uint64_t>(*age_ms, kMaxStatedAge.count()));
  const Clock::time_point now = Clock::now();
  const auto wall_time = std::chrono::floor<std::chrono::microseconds>(
      std::chrono::system_clock::now().time_since_epoch());
  const auto wall_age = wall_time - std::chrono::microseconds(
                                        std::min<uint64_t>(read_start_us(headers), INT64_MAX / 2));
  return now - (std::chrono::abs(wall_age - age) <= kMaxStartError ? wall_age : age);
}

}  // namespace

Requester Requester::from_request(net::Request& request, const OutageHandler& outage_handler) {
  const std::optional<Clock::time_point> stated_time = find_stated_start_time(request.headers);
  const std::optional<std::string_view> size = request.headers.find(net::kTransferSizeHeader);
  Clock::time_point start_time =
      stated_time.value_or(std::max(request.burst_start_time, Clock::now() - kMaxConnectionAge));
  if (size == net::kLargeTransferValue) {
    start_time += compute_large_transfer_delay(read_start_us(request.headers));
  }
  return {.identity = request.identity,
          .body = &request.body,
          .outage_handler = &outage_handler,
          .start_time = start_time,
          .has_stated_age = stated_time.has_value(),
          .is_small_transfer = size == net::kSmallTransferValue};
}

Clock::duration compute_large_transfer_delay(uint64_t start_us) {
  return std::chrono::microseconds(compute_checksum({}, start_us) % kMaxLargeTransferDelay.count());
}

bool Requester::is_upload_stalled() const {
  return !is_received() && body->get_stall_time() >= std::chrono::seconds(2);
}

bool evict_stalled_upload(const std::list<const Requester*>& holders, const std::string* identity) {
  Clock::duration max_stall_time{};
  net::RequestBody* body_to_evict = nullptr;
  for (const Requester* holder : holders) {
    if (!holder->is_upload_stalled() || (identity != nullptr && holder->identity != *identity)) {
      continue;
    }
    if (const Clock::duration stall_time = holder->body->get_stall_time();
        stall_time >= max_stall_time) {
      max_stall_time = stall_time;
      body_to_evict = holder->body;
    }
  }
  return body_to_evict != nullptr && body_to_evict->try_evict();
}

}  // namespace weir::server
