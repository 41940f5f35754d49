#pragma once

#include "net/exchange.h"
#include "util/outage.h"

namespace weir::server {

// What the requests of one node share. Thread-safe.
struct OutageBudget {
  const Milliseconds timeout;  // For one read.
  // Replaces `timeout`, if longer, for `max_waiting_count` packs that stock Git has begun to read.
  // The admission queues can park that many, so they take no slot from another request.
  const Milliseconds pack_timeout;
  // From this count on, only a response that has started may wait.
  const size_t max_waiting_count;
  std::atomic<size_t> waiting_count = 0;
  std::atomic<size_t> extended_count = 0;  // The requests that have `pack_timeout`.
};

// Decides whether one request waits out an outage (util/outage.h) or is refused with a retry hint.
// A wait ends when the client leaves, and at the budget's timeout.
class OutageWait final : public OutageHandler {
 public:
  enum class Policy : uint8_t {
    never,        // For writes, whose clients can send the bytes instead.
    after_start,  // For clients that retry: it waits only if a status can no longer be sent.
    // For stock Git, which cannot retry. Before start_payload(), it is still refused if the outage
    // is already long or the budget is used up.
    from_start,
  };

  // The arguments must outlive it.
  OutageWait(OutageBudget& budget, const net::Response& response)
      : budget_(budget), response_(response) {}
  ~OutageWait() override;

  void set_policy(Policy policy) { policy_ = policy; }
  void start_payload() { has_payload_ = true; }

 private:
  void wait_for_retry(const Error& outage) override;
  void set_reading(bool is_reading) override { response_.is_waiting_for_source = is_reading; }
  bool may_begin_waiting(const Error& outage) const;
  // Gives this request the budget's `pack_timeout`, if it qualifies.
  void try_extend_timeout();

  OutageBudget& budget_;
  const net::Response& response_;
  Policy policy_ = Policy::never;
  bool has_payload_ = false;
  bool has_waited_ = false;
  bool is_extended_ = false;
};

}  // namespace weir::server
