#include "client/transport/transfer_turn.h"

#include <utility>

namespace weir::client {
namespace {

// Parallel requests of thousands of clients overflow the nodes' queues and connection limits, and
// the nodes then spend their time on refusals and handshakes (journal/studio-storm.md). One refusal
// may only mean that a voter is behind.
constexpr int kMinOverloadRefusalCount = 2;
constexpr Milliseconds kOverloadPeriod = std::chrono::seconds(30);

}  // namespace

bool TransferTurn::acquire_if_serial() {
  if (queue_ == nullptr || is_held() || !queue_->is_serial()) {
    return false;
  }
  lock_ = std::unique_lock(queue_->mutex_);
  if (queue_->outage_) {
    throw Error(*queue_->outage_);
  }
  return !std::exchange(has_had_turn_, true);
}

void TransferTurn::record_refusal() {
  if (queue_ != nullptr && (++refusal_count_ >= kMinOverloadRefusalCount || queue_->is_serial())) {
    queue_->overload_end_time_ = get_deadline_after(kOverloadPeriod);
  }
}

void TransferTurn::record_outage(const Error& error) {
  if (is_held()) {
    queue_->outage_ = error;
  }
}

}  // namespace weir::client
