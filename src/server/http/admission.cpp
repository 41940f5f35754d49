#include "server/http/admission.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "net/delayed_response.h"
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
// Sign-ins and the files of the web interface need no token, so anybody could otherwise take the
// threads and the memory of pushes. Each kind has this limit, since a stalled download is not
// evicted.
constexpr size_t kMaxAnonymousRequestCount = 512;
constexpr size_t kMinBrowseRunningCount = 8;
constexpr size_t kDefaultSmallSlotCount = 1024;
constexpr uint64_t kMaxSmallPackBytes = 4 * kMebibyte;
// A push or a ref read cannot be recognized before its TLS handshake, so bulk requests leave the
// cores to the queued handshakes. The limit keeps endless handshakes from stopping them.
constexpr std::chrono::seconds kMaxHandshakeWait{2};
constexpr std::chrono::seconds kBudgetUpdateInterval{1};
constexpr Milliseconds kMaintenanceInterval{100};
// For the requests that wait without a thread. Each counts its own bytes and those of its parser.
constexpr uint64_t kMaxSuspendedBytes = 128 * kMebibyte;
constexpr uint64_t kBytesPerSuspension = 4 * kKibibyte;
constexpr size_t kDefaultWatchSlotCount = 40'000;

// The entry with which this thread's handler runs again, until its admit() takes it.
thread_local AdmissionController::EntryPointer* resumed_bulk_entry = nullptr;

uint64_t compute_default_budget() {
  return read_memory_limit_bytes() / 4;
}

// Each class of reads can park this many, so they keep no other request from its slot.
size_t compute_max_outage_waiter_count(const AdmissionOptions& options) {
  return std::min(options.limits[static_cast<size_t>(CostClass::small)].max_admitted_count,
                  options.limits[static_cast<size_t>(CostClass::bulk)].max_admitted_count);
}

TransferWindow make_transfer_window(const AdmissionOptions& options) {
  const AdmissionLimits& limits = options.limits[static_cast<size_t>(CostClass::bulk)];
  return {limits.max_running_count,
          options.adapts_bulk_limit ? limits.max_admitted_count : limits.max_running_count};
}

}  // namespace

// Thrown by admit() to unwind the handler. It is no std::exception, so only run_handler() catches
// it.
struct AdmissionController::Suspension {
  EntryPointer entry;
  uint64_t retained_bytes;
};

std::string_view to_string(CostClass cost_class) {
  constexpr std::array<std::string_view, kCostClassCount> kNames = {"small", "push",   "bulk",
                                                                    "watch", "browse", "download"};
  return kNames.at(static_cast<size_t>(cost_class));
}

// The admitted and queued requests that hold a thread add up to less than `max_request_count`, so a
// full class cannot take the threads of another.
AdmissionOptions AdmissionOptions::make_default(size_t core_count) {
  const size_t bulk_count =
      std::clamp<size_t>(compute_default_budget() / kMemoryPerBulkResponse, 4, 1024);
  // An archive or a blame keeps a core busy, and pushes and syncs need the others.
  const AdmissionLimits browse_limits{
      .max_running_count = std::max<size_t>(kMinBrowseRunningCount, core_count / 2),
      .max_admitted_count = std::min<size_t>(bulk_count, 128),
      .max_queued_count = 256};
  return {{{
              // Small requests and pushes mostly wait for the log, so many of them run at once.
              {.max_running_count = 512,
               .max_admitted_count = kDefaultSmallSlotCount,
               .max_queued_count = 1024},
              {.max_running_count = 256, .max_admitted_count = 256, .max_queued_count = 1024},
              {.max_running_count = std::max(kMinBusyRequestCount, 2 * core_count),
               .max_admitted_count = bulk_count,
               .max_queued_count = 4096 - bulk_count},
              {.max_running_count = kDefaultWatchSlotCount,
               .max_admitted_count = kDefaultWatchSlotCount,
               .max_queued_count = 16},
              browse_limits,
              // A download holds its slot for as long as its client reads, and pages must not wait.
              browse_limits,
          }},
          /*adapts_bulk_limit=*/true};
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
                                                net::Request& request, net::Response& response,
                                                bool is_repeatable)
    : admission_(admission),
      response_(response),
      outage_wait_(admission.outage_budget_, response),
      requester_(Requester::from_request(request, outage_wait_)),
      memory_(admission.memory_, requester_, [&response] { response.check_client_connected(); }),
      accepts_positions_(request.headers.find(net::kAcceptDelayHeader) ==
                         net::kAcceptPositionsValue),
      repeatable_bytes_(is_repeatable ? request.buffered_bytes : std::nullopt) {
  {
    const std::scoped_lock lock(admission.mutex_);
    size_t& request_count = admission.request_count_by_identity_[request.identity];
    const bool is_sign_in = request.identity.empty() && request.path.starts_with("/auth/");
    std::list<const Requester*>& sign_ins = admission.sign_in_requesters_;
    if (is_sign_in && sign_ins.size() >= kMaxAnonymousRequestCount &&
        !evict_stalled_upload(sign_ins, nullptr)) {
      throw Error(ErrorCode::overloaded, "{} sign-ins are in progress on this node",
                  sign_ins.size());
    }
    if (request.identity.empty() && !is_sign_in &&
        request_count >= sign_ins.size() + kMaxAnonymousRequestCount) {
      throw Error(ErrorCode::overloaded, "this node is sending {} files of its web interface",
                  kMaxAnonymousRequestCount);
    }
    if (request_count >= get_identity_share(admission.max_request_count_)) {
      throw Error(ErrorCode::overloaded, "identity {} has {} requests in progress on this node",
                  quote_text(request.identity), request_count);
    }
    if (is_sign_in) {
      sign_ins.push_back(&requester_);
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
  if (requester_.identity.empty()) {
    admission_.sign_in_requesters_.remove(&requester_);
  }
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

AdmissionController::Ticket::Ticket(EntryPointer entry, CostClass cost_class)
    : entry_(std::move(entry)) {
  if (cost_class != CostClass::push && cost_class != CostClass::watch) {
    committed_.emplace();
  }
}

AdmissionController::AdmissionController(const AdmissionOptions& options)
    : max_request_count_(options.max_request_count),
      memory_(options.request_memory_bytes > 0 ? options.request_memory_bytes
                                               : compute_default_budget()),
      outage_budget_{options.outage_timeout, options.pack_outage_timeout,
                     compute_max_outage_waiter_count(options)},
      window_(make_transfer_window(options)) {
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
  maintenance_task_.emplace("admission", kMaintenanceInterval,
                            [this](const auto&) { maintain_queues(); });
}

void AdmissionController::run_handler(const net::Handler& handler, net::Request& request,
                                      net::Response& response, EntryPointer resumed_entry) {
  resumed_bulk_entry = &resumed_entry;
  const absl::Cleanup reset_entry = [] { resumed_bulk_entry = nullptr; };
  try {
    handler(request, response);
  } catch (const Suspension& suspension) {
    suspended_bytes_ += suspension.retained_bytes;
    const std::shared_ptr<void> reservation(
        nullptr, [this, bytes = suspension.retained_bytes](void*) { suspended_bytes_ -= bytes; });
    auto continuation = [this, handler, reservation, entry = suspension.entry](
                            net::Request& same_request, net::Response& same_response) mutable {
      run_handler(handler, same_request, same_response, std::move(entry));
    };
    suspension.entry->set_decision_callback(response.suspend(std::move(continuation)));
  }
}

AdmissionController::Ticket AdmissionController::admit(CostClass cost_class,
                                                       const QueuePolicy& policy) {
  return {acquire_slot(cost_class, policy), cost_class};
}

AdmissionController::EntryPointer AdmissionController::admit_detached(CostClass cost_class) {
  EntryPointer entry = acquire_slot(cost_class, {});
  entry->set_requester(nullptr);
  return entry;
}

AdmissionController::EntryPointer AdmissionController::acquire_slot(CostClass cost_class,
                                                                    const QueuePolicy& policy) {
  static const Requester node_requester;
  RequestScope* const scope = RequestScope::current_;
  if (scope == nullptr) {
    EntryPointer entry = get_queue(cost_class).add_entry(node_requester, policy, {});
    entry->wait_for_slot(policy.deadline, policy.on_waiting);
    return entry;
  }
  QueuePolicy checked_policy = policy;
  checked_policy.on_waiting = [&] {
    scope->response_.check_client_connected();
    if (policy.on_waiting) {
      policy.on_waiting();
    }
  };
  const absl::Cleanup forbid_repetition = [&] { scope->repeatable_bytes_.reset(); };
  if (cost_class != CostClass::bulk) {
    EntryPointer entry = get_queue(cost_class).add_entry(scope->requester_, policy, {});
    entry->wait_for_slot(policy.deadline, checked_policy.on_waiting);
    return entry;
  }
  try {
    return acquire_bulk_slot(*scope, checked_policy);
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::overloaded && get_queue(cost_class).is_advancing()) {
      scope->response_.headers.set(net::kQueueAdvancingHeader, "1");
    }
    throw;
  }
}

AdmissionController::EntryPointer AdmissionController::acquire_bulk_slot(
    RequestScope& scope, const QueuePolicy& policy) {
  net::Response& response = scope.response_;
  const bool gets_positions = scope.accepts_positions_ && scope.requester_.is_received() &&
                              !response.has_body() && policy.deadline != Deadline::max();
  const std::optional<size_t> retained_bytes =
      gets_positions ? find_suspension_bytes(scope) : std::nullopt;
  EntryPointer entry = resumed_bulk_entry != nullptr ? std::move(*resumed_bulk_entry) : nullptr;
  const bool is_resumed = entry != nullptr;
  if (!is_resumed) {
    entry = get_queue(CostClass::bulk)
                .add_entry(scope.requester_, policy,
                           {.holds_thread = !retained_bytes,
                            .position = gets_positions ? &response.queue_position : nullptr});
  }
  if (retained_bytes && entry->is_queued()) {
    entry->set_requester(nullptr);
    // NOLINTNEXTLINE(hicpp-exception-baseclass): handlers must not take it for a failure.
    throw Suspension{std::move(entry), *retained_bytes};
  }
  entry->set_requester(&scope.requester_);
  if (is_resumed) {
    // It is still queued only if the server is stopping. Its client then moves to another node.
    entry->wait_for_slot(Clock::now(), {});
  } else {
    entry->wait_for_slot(gets_positions ? Deadline::max() : policy.deadline, policy.on_waiting);
    net::HandshakeQueue::get_instance().wait_until_empty(get_deadline_after(kMaxHandshakeWait));
  }
  if (!response.has_body()) {
    report_queue_length(response);
  }
  return entry;
}

std::optional<size_t> AdmissionController::find_suspension_bytes(const RequestScope& scope) const {
  return scope.repeatable_bytes_ && scope.response_.can_suspend() &&
                 suspended_bytes_ < kMaxSuspendedBytes
             ? std::optional(*scope.repeatable_bytes_ + kBytesPerSuspension)
             : std::nullopt;
}

void AdmissionController::maintain_queues() {
  const Clock::time_point now = Clock::now();
  for (const std::unique_ptr<AdmissionQueue>& queue : queues_) {
    queue->maintain(now);
  }
  const AdmissionStatistics statistics = get_statistics(CostClass::bulk);
  get_queue(CostClass::bulk)
      .set_running_limit(window_.update({.time = now,
                                         .sent_bytes = sent_bytes_,
                                         .running_count = statistics.running_count,
                                         .has_waiters = statistics.queued_count > 0}));
}

void AdmissionController::report_queue_length(net::Response& response) const {
  const size_t length = get_statistics(CostClass::bulk).queued_count +
                        net::HandshakeQueue::get_instance().get_waiter_count();
  if (length > 0 || response.headers.find(net::kQueueLengthHeader)) {
    response.headers.set(net::kQueueLengthHeader, std::to_string(length));
  }
}

bool AdmissionController::is_busy() const {
  const AdmissionQueue& queue = get_queue(CostClass::bulk);
  const AdmissionStatistics statistics = queue.get_statistics();
  const size_t handshake_count = net::HandshakeQueue::get_instance().get_waiter_count();
  return statistics.admitted_count + statistics.queued_count + handshake_count >=
         std::max(kMinBusyRequestCount, queue.get_limits().max_running_count);
}

AdmissionStatistics AdmissionController::get_statistics(CostClass cost_class) const {
  return get_queue(cost_class).get_statistics();
}

AdmissionQueue& AdmissionController::get_queue(CostClass cost_class) const {
  return *queues_[static_cast<size_t>(cost_class)];
}

}  // namespace weir::server
