#include "server/tier/quorum_tracker.h"

#include <spdlog/spdlog.h>

#include "replication/etcd/etcd_process.h"
#include "util/text.h"

namespace weir::server {
namespace {

constexpr std::chrono::seconds kSampleInterval{1};
constexpr int64_t kStoreIntervalSeconds = 5;
// After a longer pause or loss of the quorum, the cluster may have been replaced.
constexpr int64_t kMaxInterruptionSeconds = 15;

int64_t read_stored_time(const Path& path) {
  try {
    return static_cast<int64_t>(parse_unsigned(read_file_if_exists(path).value_or("")).value_or(0));
  } catch (const Error& error) {
    spdlog::warn("ignoring {}: {}", quote_text(path.string()), error.what());
    return 0;
  }
}

}  // namespace

QuorumTracker::QuorumTracker(replication::Replica& replica)
    : replica_(replica),
      path_(get_etcd_directory(replica.get_options()) / "quorum-time"),
      previous_process_time_(read_stored_time(path_)) {
  sample_task_.emplace("quorum samples", kSampleInterval,
                       [this](const std::stop_token& /*stop_token*/) {
                         const std::scoped_lock lock(mutex_);
                         sample_quorum();
                         store_time(kStoreIntervalSeconds);
                       });
}

QuorumTracker::~QuorumTracker() {
  sample_task_.reset();
  const std::scoped_lock lock(mutex_);
  store_time(1);
}

void QuorumTracker::record_listing(int64_t unix_time) {
  const std::scoped_lock lock(mutex_);
  listing_time_ = unix_time;
}

void QuorumTracker::record_replacement() {
  const std::scoped_lock lock(mutex_);
  listing_time_ = 0;
  evidence_time_ = 0;
  std::error_code ignored;  // The next listing repeats the call.
  std::filesystem::remove(path_, ignored);
}

bool QuorumTracker::has_continuous_quorum(int64_t unix_time) {
  const std::scoped_lock lock(mutex_);
  sample_quorum();
  if (get_unix_time() - last_quorum_time_ > kMaxInterruptionSeconds) {
    // A process that has just started has no sample yet.
    return get_unix_time() - listing_time_ <= kMaxInterruptionSeconds;
  }
  return has_quorum_since_listing() || first_quorum_time_ < unix_time;
}

bool QuorumTracker::had_quorum_after(int64_t unix_time) {
  const std::scoped_lock lock(mutex_);
  return std::max(previous_process_time_, evidence_time_) > unix_time;
}

void QuorumTracker::sample_quorum() {
  // Not the current time: the process may have been paused since the read.
  const int64_t quorum_time = replica_.get_status().quorum_unix_time;
  if (quorum_time - last_quorum_time_ > kMaxInterruptionSeconds) {
    first_quorum_time_ = quorum_time;
  }
  last_quorum_time_ = quorum_time;
  if (has_quorum_since_listing()) {
    evidence_time_ = quorum_time;
  }
}

bool QuorumTracker::has_quorum_since_listing() const {
  return listing_time_ != 0 && first_quorum_time_ != 0 &&
         first_quorum_time_ - listing_time_ <= kMaxInterruptionSeconds;
}

void QuorumTracker::store_time(int64_t min_interval_seconds) {
  if (evidence_time_ == 0 || std::abs(evidence_time_ - stored_time_) < min_interval_seconds) {
    return;
  }
  stored_time_ = evidence_time_;
  try {
    write_file_atomically(path_, std::to_string(stored_time_));
  } catch (const std::exception& error) {
    spdlog::debug("cannot write {}: {}", quote_text(path_.string()), error.what());
  }
}

}  // namespace weir::server
