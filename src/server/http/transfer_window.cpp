#include "server/http/transfer_window.h"

#include <algorithm>

namespace weir::server {
namespace {

constexpr Milliseconds kMeasurementDuration{350};
constexpr Milliseconds kSettlingDuration{150};
constexpr Milliseconds kMaxDrainDuration{1500};
// A probe gains up to 50%. Less than this factor may be noise.
constexpr double kMinGain = 1.15;
// Long responses do not end after a probe that failed. So while they exceed the limit, a probe adds
// only this many: enough to find a fast client behind slow ones.
constexpr size_t kSmallProbeCount = 2;

}  // namespace

size_t TransferWindow::update(const Sample& sample) {
  // A probe may empty the queue. It must still be judged, or the limit would never fall again.
  if (sample.has_waiters || phase_ == Phase::settling || phase_ == Phase::probing) {
    advance_phase(sample);
  } else {
    phase_ = Phase::idle;
    set_limit(limit_ - 1 - limit_ / 32);
  }
  return limit_;
}

void TransferWindow::advance_phase(const Sample& sample) {
  const Clock::duration duration = sample.time - phase_start_.time;
  switch (phase_) {
    case Phase::idle:
      start_phase(Phase::baseline, sample);
      break;
    case Phase::baseline:
      if (duration >= kMeasurementDuration) {
        const bool is_drained = sample.running_count <= limit_ + limit_ / 8;
        start_probe(sample, is_drained ? limit_ + (limit_ + 1) / 2
                                       : sample.running_count + kSmallProbeCount);
      }
      break;
    case Phase::settling:
      if (duration >= kSettlingDuration) {
        start_phase(Phase::probing, sample);
      }
      break;
    case Phase::probing:
      if (duration < kMeasurementDuration) {
        break;
      }
      if (compute_bytes_per_second(sample) > kMinGain * baseline_bytes_per_second_) {
        start_probe(sample, limit_ + (limit_ + 1) / 2);
      } else {
        set_limit(baseline_count_ - baseline_count_ / 5);
        start_phase(Phase::draining, sample);
      }
      break;
    case Phase::draining:
      if (sample.running_count <= limit_ || duration >= kMaxDrainDuration) {
        start_phase(Phase::baseline, sample);
      }
      break;
  }
}

void TransferWindow::start_phase(Phase phase, const Sample& sample) {
  phase_ = phase;
  phase_start_ = sample;
}

void TransferWindow::start_probe(const Sample& sample, size_t count) {
  baseline_count_ = limit_;
  baseline_bytes_per_second_ = compute_bytes_per_second(sample);
  set_limit(count);
  start_phase(Phase::settling, sample);
}

void TransferWindow::set_limit(size_t count) {
  limit_ = std::clamp(count, min_count_, max_count_);
}

double TransferWindow::compute_bytes_per_second(const Sample& sample) const {
  return static_cast<double>(sample.sent_bytes - phase_start_.sent_bytes) /
         std::chrono::duration<double>(sample.time - phase_start_.time).count();
}

}  // namespace weir::server
