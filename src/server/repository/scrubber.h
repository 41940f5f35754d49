#pragma once

#include "server/node/services.h"

namespace weir::server {

// In the background, reads every local byte of every segment once in each scrub interval, and
// repairs damage from peers, so that damage is found while other copies are intact.
class Scrubber {
 public:
  explicit Scrubber(Services& services);

 private:
  void scrub_all_segments(const std::stop_token& stop_token);
  void scrub_segment(Repository& repository, const storage::SegmentId& id,
                     absl::FunctionRef<void(uint64_t)> on_progress);

  Services& services_;
  prometheus::Counter& scrubbed_bytes_;
  prometheus::Counter& pass_count_;
  prometheus::Counter& failure_count_;
  PeriodicTask task_;
};

}  // namespace weir::server
