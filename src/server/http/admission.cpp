#include "server/http/admission.h"

#include <algorithm>

#include "net/queue_progress.h"
#include "net/server/handshake_queue.h"
#include "platform/memory_limit.h"
#include "util/text.h"

namespace weir::server {
namespace {

// One client alone may have this many requests in flight.
constexpr size_t kMinBusyRequestCount = 16;

// A body up to this size that has arrived whole needs no reservation, so it never waits.
constexpr uint64_t kMaxUnreservedBodyBytes = 256 * kKibibyte;
// A body is held as text, in a buffer that grows by copying, and in its parsed form.
constexpr uint64_t kMemoryPerBodyByte = 4;
// A handler that streams its body holds no more than this much of it.
constexpr uint64_t kMaxStreamedBodyBytes = 4 * kMebibyte;
constexpr uint64_t kReservationStepBytes = kMebibyte;
// A bulk response holds its largest entry, a window of reencoded entries and a send buffer.
constexpr uint64_t kMemoryPerBulkResponse = 16 * kMebibyte;
constexpr size_t kDefaultSmallSlotCount = 1024;
constexpr uint64_t kMaxSmallPackBytes = 4 * kMebibyte;
// A long transfer counts as this old, so it cannot starve the syncs that start later.
constexpr std::chrono::seconds kMaxSeniority{15};
constexpr Milliseconds kMaxRefusalAge = std::chrono::hours(24);
// A push or a ref read cannot be recognized before its TLS handshake, so bulk requests leave the
// cores to the queued handshakes. The limit keeps endless handshakes from stopping them.
constexpr std::chrono::seconds kMaxHandshakeWait{2};
constexpr std::chrono::seconds kBudgetUpdateInterval{1};

uint64_t compute_default_budget() {
  return read_memory_limit_bytes() / 4;
}

// Each class of reads can park this many, so they keep no other request from its slot.
size_t compute_max_outage_waiter_count(const AdmissionOptions& options) {
  return std::min(options.limits[static_cast<size_t>(CostClass::small)].max_admitted_count,
                  options.limits[static_cast<size_t>(CostClass::bulk)].max_admitted_count);
}

Requester make_requester(net::Request& request, const OutageHandler& outage_handler) {
  Requester requester{request.identity, &request.body, &outage_handler,
                      std::max(request.burst_start_time, Clock::now() - kMaxSeniority)};
  // Without its age, a refused request would lose to the running transfers in every attempt.
  if (const auto age_ms =
          parse_unsigned(request.headers.find(net::kRefusalAgeHeader).value_or(""))) {
    const Milliseconds age(std::min<uint64_t>(*age_ms, kMaxRefusalAge.count()));
    requester.start_time = std::min(requester.start_time, Clock::now() - age);
    requester.was_refused = true;
  }
  return requester;
}

}  // namespace

std::string_view to_string(CostClass cost_class) {
  constexpr std::array<std::string_view, kCostClassCount> kNames = {"small", "push", "bulk",
                                                                    "watch"};
  return kNames.at(static_cast<size_t>(cost_class));
}

// The admitted and queued counts add up to less than `max_request_count`, so a full class cannot
// take the threads of another.
AdmissionOptions AdmissionOptions::make_default(size_t core_count) {
  const size_t bulk_count =
      std::clamp<size_t>(compute_default_budget() / kMemoryPerBulkResponse, 4, 1024);
  return {{{
      // Small requests and pushes mostly wait for the log, so many of them run at once.
      {.max_running_count = 512,
       .max_admitted_count = kDefaultSmallSlotCount,
       .max_queued_count = 1024},
      {.max_running_count = 256, .max_admitted_count = 256, .max_queued_count = 1024},
      {.max_running_count = 8 * core_count,
       .max_admitted_count = bulk_count,
       .max_queued_count = 4096 - bulk_count},
      {.max_running_count = 6000, .max_admitted_count = 6000, .max_queued_count = 16},
  }}};
}

thread_local AdmissionController::RequestScope* AdmissionController::RequestScope::current_ =
    nullptr;

// Fewer slots would bound the memory too, but slow readers could then keep out ref listings.
uint64_t get_max_small_pack_bytes() {
  static const uint64_t size_bytes =
      std::min(compute_default_budget() / kDefaultSmallSlotCount, kMaxSmallPackBytes);
  return size_bytes;
}

AdmissionController::RequestScope::RequestScope(AdmissionController& admission,
                                                net::Request& request, net::Response& response)
    : admission_(admission),
      response_(response),
      outage_wait_(admission.outage_budget_, response),
      requester_(make_requester(request, outage_wait_)),
      memory_(admission.memory_, requester_, [&response] { response.check_client_connected(); }) {
  {
    const std::scoped_lock lock(admission.mutex_);
    size_t& request_count = admission.request_count_by_identity_[request.identity];
    if (request_count >= get_identity_share(admission.max_request_count_)) {
      throw Error(ErrorCode::overloaded, "identity {} has {} requests in progress on this node",
                  quote_text(request.identity), request_count);
    }
    ++request_count;
  }
  request.body.on_read = [this](uint64_t total_bytes) { reserve_body_memory(total_bytes); };
  current_ = this;
}

AdmissionController::RequestScope::~RequestScope() {
  current_ = nullptr;
  requester_.body->on_read = nullptr;
  const std::scoped_lock lock(admission_.mutex_);
  if (--admission_.request_count_by_identity_[requester_.identity] == 0) {
    admission_.request_count_by_identity_.erase(requester_.identity);
  }
}

void AdmissionController::RequestScope::reserve_work_memory(uint64_t byte_count) {
  if (const uint64_t limit_bytes = read_memory_limit_bytes() / 2; byte_count > limit_bytes) {
    throw Error(
        ErrorCode::limit_exceeded,
        "the objects and deltas of the push need {} of memory, and this node allows {}; lower "
        "core.bigFileThreshold and repack, or use `weir push`",
        format_byte_count(byte_count), format_byte_count(limit_bytes));
  }
  if (RequestScope* const scope = current_) {
    // Only a request that holds a reservation may become the one that exceeds the budget.
    scope->memory_.grow(kReservationStepBytes);
    scope->requested_bytes_ += byte_count;
    scope->memory_.grow(scope->requested_bytes_);
  }
}

void AdmissionController::RequestScope::reserve_body_memory(uint64_t total_bytes) {
  if (total_bytes <= kMaxUnreservedBodyBytes && requester_.is_received()) {
    return;
  }
  if (requester_.body->is_kept_in_memory) {
    kept_bytes_ = total_bytes;
  }
  const uint64_t needed_bytes =
      kMemoryPerBodyByte * std::min(total_bytes, kept_bytes_ + kMaxStreamedBodyBytes);
  if (needed_bytes > requested_bytes_) {
    const uint64_t rounded_bytes =
        (needed_bytes + kReservationStepBytes - 1) / kReservationStepBytes * kReservationStepBytes;
    memory_.grow(rounded_bytes);
    requested_bytes_ = rounded_bytes;
  }
}

AdmissionController::Ticket::Ticket(AdmissionQueue& queue, AdmissionQueue::Slot slot,
                                    CostClass cost_class)
    : queue_(queue), slot_(slot) {
  if (cost_class == CostClass::bulk || cost_class == CostClass::small) {
    committed_.emplace();
  }
}

AdmissionController::AdmissionController(const AdmissionOptions& options)
    : max_request_count_(options.max_request_count),
      memory_(options.request_memory_bytes > 0 ? options.request_memory_bytes
                                               : compute_default_budget()),
      outage_budget_{options.outage_timeout, options.pack_outage_timeout,
                     compute_max_outage_waiter_count(options)} {
  for (size_t index = 0; index < kCostClassCount; ++index) {
    const auto cost_class = static_cast<CostClass>(index);
    queues_[index] = std::make_unique<AdmissionQueue>(
        to_string(cost_class), options.limits[index],
        /*pauses_for_memory=*/cost_class == CostClass::bulk || cost_class == CostClass::push);
  }
  if (options.request_memory_bytes == 0) {
    budget_task_.emplace("memory budget", kBudgetUpdateInterval,
                         [this](const auto&) { memory_.set_budget(compute_default_budget()); });
  }
}

AdmissionController::Ticket AdmissionController::admit(CostClass cost_class,
                                                       const QueuePolicy& policy) {
  static const Requester node_requester;
  AdmissionQueue& queue = *queues_[static_cast<size_t>(cost_class)];
  const RequestScope* const scope = RequestScope::current_;
  if (scope == nullptr) {
    return {queue, queue.acquire(node_requester, policy), cost_class};
  }
  if (cost_class == CostClass::bulk) {
    net::HandshakeQueue::get_instance().wait_until_empty(get_deadline_after(kMaxHandshakeWait));
  }
  const auto check_client = [&] {
    scope->response_.check_client_connected();
    if (policy.on_waiting) {
      policy.on_waiting();
    }
  };
  try {
    return {
        queue,
        queue.acquire(scope->requester_, {policy.deadline, check_client, policy.has_keepalives}),
        cost_class};
  } catch (const Error& error) {
    if (cost_class == CostClass::bulk && error.get_code() == ErrorCode::overloaded &&
        queue.is_advancing()) {
      scope->response_.headers.set(net::kQueueAdvancingHeader, "1");
    }
    throw;
  }
}

bool AdmissionController::is_busy() const {
  const AdmissionQueue& queue = *queues_[static_cast<size_t>(CostClass::bulk)];
  const AdmissionStatistics statistics = queue.get_statistics();
  const size_t handshake_count = net::HandshakeQueue::get_instance().get_waiter_count();
  return statistics.admitted_count + statistics.queued_count + handshake_count >=
         std::max(kMinBusyRequestCount, queue.get_limits().max_running_count / 4);
}

AdmissionStatistics AdmissionController::get_statistics(CostClass cost_class) const {
  return queues_[static_cast<size_t>(cost_class)]->get_statistics();
}

}  // namespace weir::server
