// Admission control. A request is admitted, queued or refused before its first byte of payload, and
// its response is never cut afterwards. Each cost class has its own slots and its own queue, so
// small reads and pushes do not wait behind bulk transfers.
//
// A queued bulk read holds no thread: its handler is unwound from admit(), and runs again from the
// start once the request has a slot. So a read route must have no effect before that call.

#pragma once

#include <array>
#include <memory>

#include "net/exchange.h"
#include "platform/memory_limit.h"
#include "platform/threads.h"
#include "server/http/admission_queue.h"
#include "server/http/outage_wait.h"
#include "server/http/request_memory.h"
#include "server/http/transfer_window.h"
#include "util/blocking.h"
#include "util/cancellation_check.h"

namespace weir::server {

enum class CostClass {
  small,  // Refs, plans and a few objects.
  push,
  bulk,      // Packs, slices and large blobs.
  watch,     // Requests that only wait for a change.
  browse,    // The browse API, and small files by path.
  download,  // Archives, and large files by path.
};
inline constexpr size_t kCostClassCount = 6;

std::string_view to_string(CostClass cost_class);

struct AdmissionOptions {
  // Indexed by CostClass.
  std::array<AdmissionLimits, kCostClassCount> limits;
  // Whether more than `max_running_count` bulk requests run while that makes the node send faster.
  bool adapts_bulk_limit = false;
  // For request bodies. Zero follows the process's memory limit.
  uint64_t request_memory_bytes = 0;
  // Of any class or none. One identity gets its share of this.
  size_t max_request_count = 14'000;
  // How long a response waits for one read during an outage of the object store.
  Milliseconds outage_timeout = std::chrono::minutes(5);
  // The same for a pack that stock Git has begun to read, and cannot resume.
  Milliseconds pack_outage_timeout = std::chrono::days(1);

  static AdmissionOptions make_default(size_t core_count);
};

// The largest pack of the class small. Its default slots then fit in a quarter of the memory limit.
uint64_t get_max_small_pack_bytes();

// Thread-safe. It must outlive its scopes and tickets.
class AdmissionController {
 public:
  using EntryPointer = std::shared_ptr<AdmissionQueue::Entry>;

  // Charges a request to its identity: its thread, the memory for its body, and every ticket that
  // this thread acquires meanwhile. Throws overloaded if the identity has too many requests.
  class RequestScope {
   public:
    // Set `is_repeatable` if the handler may run again in place of a wait for a bulk slot.
    RequestScope(AdmissionController& admission, net::Request& request, net::Response& response,
                 bool is_repeatable);
    RequestScope(RequestScope&&) = delete;
    ~RequestScope();

    // Adds `byte_count` to the reservation of this thread's request, until that ends. It may wait.
    // Throws overloaded, or limit_exceeded for more than half of the process's memory limit.
    static void reserve_work_memory(uint64_t byte_count);
    // Of this thread's request, which must have a scope.
    static OutageWait& get_outage_wait() { return current_->outage_wait_; }

   private:
    void reserve_body_memory(uint64_t total_bytes);

    static thread_local RequestScope* current_;

    friend class AdmissionController;
    AdmissionController& admission_;
    net::Response& response_;
    OutageWait outage_wait_;
    CancellationCheck cancellation_{[this] { response_.check_client_connected(); }};
    const Requester requester_;
    RequestMemory::Reservation memory_;
    const bool accepts_positions_;
    // The request's size while its handler may run again, which ends with its first admit().
    std::optional<size_t> repeatable_bytes_;
    uint64_t kept_bytes_ = 0;
    uint64_t requested_bytes_ = 0;
  };

  // Holds a slot until it is destroyed, on the thread that acquired it.
  //
  // While that thread is in a BlockingScope the ticket does not count as running, so slow and
  // stalled clients do not keep others waiting.
  class Ticket final : private BlockingListener {
    friend class AdmissionController;
    Ticket(EntryPointer entry, CostClass cost_class);

    void handle_block() override { entry_->set_running(false); }
    void handle_unblock() override { entry_->set_running(true); }

    const EntryPointer entry_;
    std::optional<CommittedWorkScope> committed_;  // For a read, whose response must not be cut.
  };

  explicit AdmissionController(const AdmissionOptions& options);

  // Calls `handler`, which creates the RequestScope. If that must wait for a bulk slot and can be
  // repeated, the response is suspended, and `handler` is called again later.
  void run_handler(const net::Handler& handler, net::Request& request, net::Response& response) {
    run_handler(handler, request, response, nullptr);
  }

  // Throws overloaded, with a retry hint, if the queue is full, the policy's deadline passes or an
  // admitted read waits for memory, and unavailable if the request's client leaves meanwhile. The
  // refusal of a bulk request has net::kQueueAdvancingHeader while others are being admitted.
  // The bulk read of a client that accepts positions waits for as long as the queue advances.
  // Do not call it in a computation that other requests share, or under `catch (...)`.
  [[nodiscard]] Ticket admit(CostClass cost_class, const QueuePolicy& policy = {});
  // The same, for a slot that outlives the handler. Any thread may release it.
  [[nodiscard]] EntryPointer admit_detached(CostClass cost_class);

  // Counts bytes of a response body, from which the number of bulk slots follows.
  void record_sent_bytes(size_t byte_count) { sent_bytes_ += byte_count; }
  // Sets net::kQueueLengthHeader if bulk requests or handshakes wait.
  void report_queue_length(net::Response& response) const;

  // Whether so many bulk requests are in progress that one more would mostly wait, for a core or
  // for the link.
  bool is_busy() const;

  AdmissionStatistics get_statistics(CostClass cost_class) const;
  uint64_t get_reserved_memory_bytes() const { return memory_.get_reserved_bytes(); }
  size_t get_outage_waiter_count() const { return outage_budget_.waiting_count; }

 private:
  struct Suspension;

  void run_handler(const net::Handler& handler, net::Request& request, net::Response& response,
                   EntryPointer resumed_entry);
  AdmissionQueue& get_queue(CostClass cost_class) const;
  EntryPointer acquire_slot(CostClass cost_class, const QueuePolicy& policy);
  EntryPointer acquire_bulk_slot(RequestScope& scope, const QueuePolicy& policy);
  // Returns the bytes that the request would retain, or nullopt if it must wait on its thread.
  std::optional<size_t> find_suspension_bytes(const RequestScope& scope) const;
  void maintain_queues();

  const size_t max_request_count_;
  std::array<std::unique_ptr<AdmissionQueue>, kCostClassCount> queues_;
  RequestMemory memory_;
  OutageBudget outage_budget_;
  std::atomic<uint64_t> sent_bytes_ = 0;
  std::atomic<uint64_t> suspended_bytes_ = 0;
  TransferWindow window_;  // Used by `maintenance_task_` only.
  std::mutex mutex_;       // Guards the two fields below.
  absl::flat_hash_map<std::string, size_t> request_count_by_identity_;
  std::list<const Requester*> sign_in_requesters_;
  std::optional<PeriodicTask> budget_task_;  // A container's limit can change while it runs.
  std::optional<PeriodicTask> maintenance_task_;
};

}  // namespace weir::server
