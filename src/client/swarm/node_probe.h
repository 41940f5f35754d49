// Finds out whether a host's only source is far slower than the nodes. That source is the first
// host of its site, and every other host waits for it. A probe requests one piece from a node, so a
// source that is slow because the link to the nodes is slow costs little.

#pragma once

#include <optional>

#include "util/clock.h"

namespace weir::client {

// For one transfer. Not thread-safe.
class NodeProbe {
 public:
  explicit NodeProbe(Clock::time_point start_time = {}) : start_time_(start_time) {}

  // `delay_factor` accounts for this machine's load.
  bool is_due(int delay_factor, Clock::time_point now) const {
    return !host_bytes_at_start_ && now - start_time_ > delay_factor * delay_;
  }
  void start_probe() { host_bytes_at_start_ = host_bytes_; }
  void record_host_bytes(uint64_t byte_count) { host_bytes_ += byte_count; }

  // The node has sent `node_bytes` since `request_time`. It must beat the hosts' mean rate, since
  // their pieces come in bursts, and also their rate meanwhile, since this host may have stalled.
  void finish_probe(uint64_t node_bytes, Clock::time_point request_time, Clock::time_point now) {
    const double time_share =
        std::chrono::duration<double>(now - request_time) / (now - start_time_);
    const auto concurrent_bytes =
        static_cast<double>(host_bytes_ - host_bytes_at_start_.value_or(0));
    is_node_faster_ =
        static_cast<double>(node_bytes) >
        kMinSpeedup * std::max(concurrent_bytes, time_share * static_cast<double>(host_bytes_));
    host_bytes_at_start_.reset();
    delay_ = 2 * (now - start_time_);
  }

  bool is_node_faster() const { return is_node_faster_; }

 private:
  static constexpr double kMinSpeedup = 4;

  Clock::time_point start_time_;
  Clock::duration delay_ = std::chrono::seconds(3);
  uint64_t host_bytes_ = 0;
  std::optional<uint64_t> host_bytes_at_start_;  // Set while a probe is in flight.
  bool is_node_faster_ = false;
};

}  // namespace weir::client
