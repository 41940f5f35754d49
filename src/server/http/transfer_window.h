// Finds how many bulk responses must run at once to fill the node's link. With more, small requests
// wait in the link's queue, and all syncs end late. With fewer, slow clients leave the link idle.
//
// While requests wait, it admits half as many again as a probe. It keeps them if the node then
// sends clearly faster, and otherwise falls below the previous count. So it needs no knowledge of
// what binds: the link, the cores, a disk or the clients (journal/admission.md). It does no I/O.

#pragma once

#include "util/clock.h"

namespace weir::server {

// Not thread-safe.
class TransferWindow {
 public:
  struct Sample {
    Clock::time_point time;
    uint64_t sent_bytes = 0;  // Since the node started.
    size_t running_count = 0;
    bool has_waiters = false;
  };

  TransferWindow(size_t min_count, size_t max_count)
      : min_count_(min_count), max_count_(std::max(min_count, max_count)), limit_(min_count) {}

  // Call it about ten times a second. Returns the limit for the running responses.
  size_t update(const Sample& sample);

 private:
  enum class Phase : uint8_t {
    idle,      // No request waits.
    baseline,  // Measures the rate before a probe.
    settling,  // The probe's responses start, and fill their socket buffers.
    probing,   // Measures the rate with them.
    draining,  // Waits for the running count to fall to a lowered limit.
  };

  void advance_phase(const Sample& sample);
  void start_phase(Phase phase, const Sample& sample);
  void start_probe(const Sample& sample, size_t count);
  void set_limit(size_t count);
  // Since the start of the phase.
  double compute_bytes_per_second(const Sample& sample) const;

  const size_t min_count_;
  const size_t max_count_;
  size_t limit_;
  Phase phase_ = Phase::idle;
  Sample phase_start_;
  size_t baseline_count_ = 0;
  double baseline_bytes_per_second_ = 0;
};

}  // namespace weir::server
