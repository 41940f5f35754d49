// Admission control. A request is admitted, queued or refused before its first byte of payload, and
// is never cut afterwards. Each cost class has its own slots and its own first-in-first-out queue,
// so small reads and pushes do not wait behind bulk transfers.

#pragma once

#include <array>
#include <functional>
#include <memory>
#include <string_view>

#include "util/blocking.h"
#include "util/clock.h"

namespace weir::server {

enum class CostClass {
  small,  // Refs, plans and a few objects.
  push,
  bulk,  // Packs, slices and large blobs.
};
inline constexpr size_t kCostClassCount = 3;

std::string_view to_string(CostClass cost_class);

struct AdmissionLimits {
  size_t max_running_count;  // Requests that are computing.
  // Admitted requests, including those that are blocked on a slow client. It bounds memory.
  size_t max_admitted_count;
  size_t max_queued_count;
};

struct AdmissionOptions {
  // Indexed by CostClass.
  std::array<AdmissionLimits, kCostClassCount> limits;

  static AdmissionOptions make_default(size_t core_count);
};

// How a request waits when no slot is free.
struct QueuePolicy {
  // A native client retries by itself, so it is refused after a short wait. Stock Git cannot retry,
  // so its requests use Deadline::max() and are refused only when the queue is full.
  Deadline deadline = get_deadline_after(std::chrono::seconds(5));
  // Called about once a second while queued, to send a keepalive. An exception leaves the queue.
  std::function<void()> on_waiting;
};

struct AdmissionStatistics {
  size_t running_count = 0;
  size_t admitted_count = 0;
  size_t queued_count = 0;
  uint64_t refused_count = 0;
};

// Thread-safe. It must outlive its tickets.
class AdmissionController {
  class Lane;

 public:
  // Holds a slot until it is destroyed, on the thread that acquired it.
  //
  // While that thread is blocked on a socket the ticket does not count as running, so slow and
  // stalled clients do not keep others waiting.
  class Ticket final : private BlockingListener {
   public:
    ~Ticket() override;

   private:
    friend class AdmissionController;
    explicit Ticket(Lane& lane) : lane_(lane) {}

    void handle_block() override;
    void handle_unblock() override;

    Lane& lane_;
  };

  explicit AdmissionController(const AdmissionOptions& options);
  ~AdmissionController();

  // Throws overloaded, with a retry hint, if the queue is full or the policy's deadline passes.
  [[nodiscard]] Ticket admit(CostClass cost_class, const QueuePolicy& policy = {});

  // Whether so many bulk requests are in progress that one more would mostly wait, for a core or
  // for the link.
  bool is_busy() const;

  AdmissionStatistics get_statistics(CostClass cost_class) const;

 private:
  std::array<std::unique_ptr<Lane>, kCostClassCount> lanes_;
};

}  // namespace weir::server
