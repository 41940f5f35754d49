#include "replication/peer/cluster_clock.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace weir::replication {
namespace {

constexpr std::chrono::seconds kSampleInterval{1};
constexpr std::chrono::seconds kSampleTimeout{2};

Milliseconds get_monotonic_time() {
  return std::chrono::duration_cast<Milliseconds>(Clock::now().time_since_epoch());
}

}  // namespace

ClusterClock::ClusterClock(PeerClient& peers)
    : peers_(peers),
      sample_task_("clock sample", kSampleInterval, [this](const std::stop_token& stop_token) {
        try {
          sample_voters(stop_token);
        } catch (const Error& error) {
          spdlog::debug("{}", error.what());
        }
      }) {}

int64_t ClusterClock::get_unix_time() {
  if (!has_offset_) {
    sample_voters({});
  }
  return std::chrono::floor<std::chrono::seconds>(get_monotonic_time() + offset_.load()).count();
}

void ClusterClock::sample_voters(const std::stop_token& stop_token) {
  const std::vector<Member> voters = peers_.get_membership().list_active_voters();
  const Deadline deadline = get_deadline_after(kSampleTimeout);
  std::mutex mutex;
  std::vector<Milliseconds> offsets;
  run_on_threads(voters.size(), voters.size(), [&](size_t index) {
    if (const auto time_ms =
            peers_.try_call(voters[index], ReadClockCall{}, deadline, stop_token)) {
      const std::scoped_lock lock(mutex);
      offsets.push_back(Milliseconds(*time_ms) - get_monotonic_time());
    }
  });
  if (offsets.size() < get_majority(voters.size())) {
    throw Error(ErrorCode::unavailable, "only {} of {} voters reported their time", offsets.size(),
                voters.size());
  }
  // Of two middle values the earlier is taken, so that in doubt nothing expires.
  std::ranges::sort(offsets);
  offset_ = offsets[(offsets.size() - 1) / 2];
  has_offset_ = true;
}

}  // namespace weir::replication
