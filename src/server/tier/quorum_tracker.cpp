#include "server/tier/quorum_tracker.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "replication/etcd/etcd_process.h"
#include "util/text.h"
#include "util/unix_time.h"

namespace weir::server {
namespace {

constexpr std::chrono::seconds kSampleInterval{1};
constexpr uint64_t kStoreIntervalMs = 5'000;
// If the first quorum comes this soon, its interval begins with the process. The result for an
// original that is started before its clone then does not depend on the duration of an election.
constexpr uint64_t kMaxStartupMs = 10'000;
// Slow syncs take seconds. A longer barrier may include a pause of the process.
constexpr uint64_t kMaxBarrierMs = 15'000;
constexpr size_t kMaxIntervalCount = 1'000;

// Unsigned, so it is false if the clock has gone back.
bool is_soon_after(uint64_t time_ms, uint64_t earlier_time_ms, uint64_t max_delay_ms) {
  return time_ms - earlier_time_ms <= max_delay_ms;
}

}  // namespace

QuorumTracker::QuorumTracker(replication::Replica& replica)
    : replica_(replica),
      path_(get_etcd_directory(replica.get_options()) / "quorum-intervals"),
      process_start_ms_(get_unix_time_ms()),
      intervals_(read_intervals()) {
  sample_task_.emplace("quorum samples", kSampleInterval,
                       [this](const std::stop_token& /*stop_token*/) { sample_quorum(); });
}

QuorumTracker::~QuorumTracker() {
  sample_task_.reset();
  const std::scoped_lock lock(mutex_);
  if (last_sample_ms_ != stored_sample_ms_) {
    store_intervals();
  }
}

bool QuorumTracker::has_interval(uint64_t max_start_ms, uint64_t min_end_ms) const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(intervals_, [&](const Interval& interval) {
    return interval.start_ms <= max_start_ms && interval.end_ms >= min_end_ms;
  });
}

bool QuorumTracker::has_open_interval(uint64_t max_start_ms) const {
  const std::scoped_lock lock(mutex_);
  return last_barrier_end_ms_ != 0 &&
         is_soon_after(get_unix_time_ms(), last_barrier_end_ms_, kMaxGapMs + kMaxBarrierMs) &&
         intervals_.back().start_ms <= max_start_ms;
}

std::vector<QuorumTracker::Interval> QuorumTracker::read_intervals() const {
  try {
    if (const std::optional<Bytes> content = read_file_if_exists(path_)) {
      return replication::deserialize<std::vector<Interval>>(
          replication::unwrap_envelope(*content, "quorum intervals"));
    }
    // Release 0.4.0 stores only its latest quorum, in seconds, and takes each earlier recovery for
    // a clone.
    if (const std::optional<uint64_t> unix_time =
            parse_unsigned(read_file_if_exists(path_.parent_path() / "quorum-time").value_or(""))) {
      return {{.start_ms = 0, .end_ms = *unix_time * 1'000}};
    }
  } catch (const Error& error) {
    spdlog::warn("ignoring {}: {}", quote_text(path_.string()), error.what());
  }
  return {};
}

// The process may be paused at any point, so an interval begins after its first barrier, and ends
// before its last.
void QuorumTracker::sample_quorum() {
  const uint64_t before_ms = get_unix_time_ms();
  try {
    replica_.read_current_state(Milliseconds(kMaxBarrierMs));
  } catch (const Error& error) {
    spdlog::debug("no quorum sample: {}", error.what());
    return;
  }
  const std::scoped_lock lock(mutex_);
  const uint64_t after_ms = get_unix_time_ms();
  // Barriers of two threads can overlap.
  const uint64_t previous_end_ms = std::exchange(last_barrier_end_ms_, after_ms);
  if (previous_end_ms != 0 && previous_end_ms <= after_ms &&
      before_ms <= previous_end_ms + kMaxGapMs &&
      is_soon_after(after_ms, before_ms, kMaxBarrierMs)) {
    intervals_.back().end_ms = std::max(before_ms, last_sample_ms_);
  } else {
    const bool is_startup =
        last_sample_ms_ == 0 && is_soon_after(after_ms, process_start_ms_, kMaxStartupMs);
    intervals_.push_back({is_startup ? process_start_ms_ : after_ms, before_ms});
    if (intervals_.size() > kMaxIntervalCount) {
      intervals_.erase(intervals_.begin());
    }
  }
  last_sample_ms_ = intervals_.back().end_ms;
  if (!is_soon_after(last_sample_ms_, stored_sample_ms_, kStoreIntervalMs)) {
    store_intervals();
  }
}

void QuorumTracker::store_intervals() {
  stored_sample_ms_ = last_sample_ms_;
  try {
    write_file_atomically(path_, replication::wrap_in_envelope(replication::serialize(intervals_)));
  } catch (const std::exception& error) {
    spdlog::debug("cannot write {}: {}", quote_text(path_.string()), error.what());
  }
}

}  // namespace weir::server
