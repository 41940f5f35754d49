#pragma once

#include <atomic>

#include "platform/random.h"
#include "replication/replicated_log.h"

namespace weir::server {

// This process's identity in receipts (replication/model/receipts.h). For voters. Thread-safe.
// The methods that write to the log throw unavailable without a quorum.
class Incarnation {
 public:
  // `log` must outlive this object.
  explicit Incarnation(replication::ReplicatedLog& log) : log_(log) {}

  uint64_t get_id() const { return id_; }
  const std::string& get_voter_name() const { return log_.get_options().self.name; }

  // Makes this the voter's incarnation in the log. It returns at once if that has been done, or if
  // the cluster's format level has no receipts.
  void record_in_log();

  // Returns a serial above all earlier ones. The first is 1.
  uint64_t allocate_receipt_serial() { return next_serial_++; }

  // Makes sure that no later command counts a receipt of an earlier process, or one of this process
  // with a serial up to `max_serial`. Afterwards the local state includes every command that did.
  void revoke_receipts(uint64_t max_serial);

 private:
  replication::ReplicatedLog& log_;
  const uint64_t id_ = generate_nonce() | 1;
  std::atomic<uint64_t> next_serial_ = 1;
};

}  // namespace weir::server
