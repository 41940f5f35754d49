#include "replication/peer/cluster_clock.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "platform/age_timer.h"

namespace weir::replication {
namespace {

constexpr std::chrono::seconds kSampleInterval{1};
constexpr std::chrono::seconds kEstablishedSampleInterval{5};
constexpr std::chrono::seconds kSampleTimeout{2};
constexpr std::chrono::seconds kMinWallClockJump{1};

Milliseconds get_own_wall_offset() {
  return std::chrono::floor<Milliseconds>(std::chrono::system_clock::now().time_since_epoch()) -
         get_boot_time();
}

int64_t to_unix_time(Milliseconds offset) {
  return std::chrono::floor<std::chrono::seconds>(get_boot_time() + offset).count();
}

}  // namespace

ClusterClock::ClusterClock(VoterClient& peers)
    : peers_(peers),
      sample_task_("clock sample", kSampleInterval, [this](const std::stop_token& stop_token) {
        try {
          sample_voters(stop_token);
          if (find_established_time()) {
            sleep_unless_stopped(stop_token, kEstablishedSampleInterval - kSampleInterval);
          }
        } catch (const Error& error) {
          spdlog::debug("{}", error.what());
        }
      }) {}

ClockEstimator ClusterClock::get_estimator() {
  std::unique_lock lock(mutex_);
  // A hypervisor can stop every monotonic clock of a machine, and then sets only the wall clock.
  if (!estimator_.get_offset() || get_own_wall_offset() > own_wall_offset_ + kMinWallClockJump) {
    lock.unlock();
    sample_voters({});
    lock.lock();
  }
  return estimator_;
}

int64_t ClusterClock::get_unix_time() {
  return to_unix_time(get_estimator().get_offset().value_or(Milliseconds()));
}

int64_t ClusterClock::get_max_unix_time() {
  return to_unix_time(get_estimator().get_max_offset());
}

std::optional<Milliseconds> ClusterClock::find_established_time() const {
  const std::scoped_lock lock(mutex_);
  const std::optional<Milliseconds> offset = estimator_.get_offset();
  return offset && estimator_.is_established() ? std::optional(get_boot_time() + *offset)
                                               : std::nullopt;
}

void ClusterClock::sample_voters(const std::stop_token& stop_token) {
  const std::vector<Member> voters = peers_.get_membership().list_active_voters();
  const Deadline deadline = get_deadline_after(kSampleTimeout);
  const Milliseconds max_boot_time = get_boot_time() + kSampleTimeout;
  const Milliseconds own_wall_offset = get_own_wall_offset();
  std::mutex sample_mutex;
  ClockSample sample{.voter_count = voters.size()};
  run_on_threads(voters.size(), voters.size(), [&](size_t index) {
    const auto read_offset = [&](const auto& call, std::vector<Milliseconds>& offsets) {
      const uint64_t time_ms =
          peers_.try_call(voters[index], call, deadline, stop_token).value_or(0);
      // A late answer means that this process was paused, and says nothing about the clocks.
      if (const Milliseconds boot_time = get_boot_time();
          time_ms != 0 && boot_time <= max_boot_time) {
        const std::scoped_lock lock(sample_mutex);
        offsets.push_back(Milliseconds(time_ms) - boot_time);
      }
    };
    read_offset(ReadClockCall{}, sample.wall_offsets);
    read_offset(ReadClusterTimeCall{}, sample.cluster_offsets);
  });
  if (sample.wall_offsets.size() < get_majority(voters.size())) {
    throw Error(ErrorCode::unavailable, "only {} of {} voters reported their time",
                sample.wall_offsets.size(), voters.size());
  }
  const std::scoped_lock lock(mutex_);
  estimator_.record_sample(Clock::now(), std::move(sample));
  own_wall_offset_ = own_wall_offset;
}

}  // namespace weir::replication
