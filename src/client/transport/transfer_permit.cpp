#include "client/transport/transfer_permit.h"

#include <utility>

namespace weir::client {

bool TransferPermit::acquire() {
  if (queue_ == nullptr || is_held()) {
    return false;
  }
  lock_ = std::unique_lock(queue_->mutex_);
  if (queue_->outage_) {
    throw Error(*queue_->outage_);
  }
  return !std::exchange(has_had_permit_, true);
}

void TransferPermit::record_outage(const Error& error) {
  if (is_held()) {
    queue_->outage_ = error;
  }
}

}  // namespace weir::client
