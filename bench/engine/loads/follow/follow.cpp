#include "bench/engine/loads/follow/follow.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>
#include <set>

#include "bench/engine/loads/follow/simulated_follower.h"
#include "bench/engine/loads/follow/trunk.h"
#include "bench/engine/random.h"
#include "client/following/follow_schedule.h"
#include "platform/threads.h"
#include "util/retry.h"
#include "util/text.h"

namespace weir::bench {
namespace {

constexpr size_t kBaseCount = 300;
constexpr double kSkew = 2;
// It limits the rounds in progress. A round that waits for a thread adds to the lag.
constexpr size_t kThreadCount = 64;
constexpr Milliseconds kWarmUpDuration = client::kMinRefFetchInterval + client::kFollowPollInterval;
constexpr Milliseconds kPollInterval{100};
constexpr Milliseconds kUploadTimeout = std::chrono::minutes(30);
// A commit that a client still lacks this long after the measurement is a failure.
constexpr Milliseconds kDrainTimeout = std::chrono::minutes(2);

class FollowBenchmark {
 public:
  FollowBenchmark(const Deployment& deployment, const FollowOptions& options)
      : deployment_(deployment), options_(options), source_(options.source) {}

  Json run_phases() {
    std::jthread pusher;
    if (options_.pushes_per_day > 0) {
      pusher = start_pushes();
    }
    const size_t position = wait_for_trunk();
    const PeriodicTask observer("observer", kPollInterval, [this](const std::stop_token&) {
      failures_.try_run([this] { trunk_.poll_position(*observer_client_); });
    });
    spdlog::info("starting {} followers", options_.client_count);
    create_followers(position);
    std::jthread rounds([this] {
      run_on_threads(kThreadCount, kThreadCount, [this](size_t) { run_due_rounds(); });
    });
    Json result = measure_servers();
    rounds.join();
    result["lag"] = lags_.summarize_samples();
    result["round"] = round_durations_.summarize_samples();
    failures_.add_to_result(result);
    return result;
  }

 private:
  std::jthread start_pushes() {
    const Clock::duration interval =
        Clock::duration(std::chrono::days(1)) / static_cast<int64_t>(options_.pushes_per_day);
    const auto push_count =
        static_cast<size_t>((kWarmUpDuration + options_.duration + kDrainTimeout) / interval + 1);
    if (push_count >= trunk_.get_commit_count()) {
      throw Error(ErrorCode::invalid_input, "the source has commits for {} pushes, and needs {}",
                  trunk_.get_commit_count(), push_count + 1);
    }
    const size_t first_position = trunk_.get_commit_count() - 1 - push_count;
    deployment_.create_repository(source_.get_algorithm(), kTrunkBranch);
    spdlog::info("uploading {}", trunk_.get_commit(first_position));
    trunk_.push_commit(first_position);
    deployment_.wait_until_idle();
    return std::jthread([=, this](const std::stop_token& stop_token) {
      Clock::time_point push_time = Clock::now();
      for (size_t position = first_position + 1;
           position < trunk_.get_commit_count() && !stop_token.stop_requested(); ++position) {
        failures_.try_run([&] { trunk_.push_commit(position); });
        push_time += interval;
        sleep_unless_stopped(stop_token, push_time - Clock::now());
      }
    });
  }

  // Returns once the branch has moved, which it does only after the upload.
  size_t wait_for_trunk() {
    std::optional<size_t> first_position;
    std::optional<size_t> position;
    const auto has_moved = [&] {
      try {
        observer_client_.emplace(deployment_.get_http_client(),
                                 deployment_.get_repository_url(options_.seed));
      } catch (const Error& error) {
        spdlog::debug("waiting for the repository: {}", error.what());
        return false;
      }
      position = trunk_.poll_position(*observer_client_);
      first_position = first_position ? first_position : position;
      return position != first_position;
    };
    if (!poll_until(has_moved, kUploadTimeout, kPollInterval) || !position) {
      throw Error(ErrorCode::unavailable, "no process pushes to the branch {}", kTrunkBranch);
    }
    return *position;
  }

  void create_followers(size_t position) {
    const git::ObjectId& tip = trunk_.get_commit(position);
    profiles_ = source_.read_profiles(tip, options_.profile_prefix);
    followers_.resize(options_.client_count);
    run_on_threads(followers_.size(), get_core_count(), [&](size_t index) {
      Random random(Random::derive_seed(options_.seed, index));
      const size_t age = random.draw_skewed_index(std::min(kBaseCount, position + 1), kSkew);
      followers_[index].emplace(
          source_,
          client::Remote(deployment_.get_repository_url(index),
                         {.http = deployment_.get_http_options(), .needs_idle_node = true}),
          profiles_[random.draw_skewed_index(profiles_.size(), kSkew)],
          trunk_.get_commit(position - age), tip);
    });
    const Clock::time_point now = Clock::now();
    const Clock::duration spacing =
        Clock::duration(kWarmUpDuration) / static_cast<int64_t>(followers_.size());
    for (size_t index = 0; index < followers_.size(); ++index) {
      schedule_.emplace(now + spacing * static_cast<int64_t>(index), index);
    }
    start_time_ = now + kWarmUpDuration;
    end_time_ = start_time_ + options_.duration;
  }

  Json measure_servers() {
    std::this_thread::sleep_until(start_time_);
    const ServerUsage usage_before = deployment_.read_usage();
    const std::optional<size_t> position_before = trunk_.poll_position(*observer_client_);
    std::this_thread::sleep_until(end_time_);
    const ServerUsage usage = deployment_.read_usage() - usage_before;
    const double seconds = get_seconds_since(start_time_);
    const size_t commit_count =
        trunk_.poll_position(*observer_client_).value_or(0) - position_before.value_or(0);
    return {{"pushes_per_second", static_cast<double>(commit_count) / seconds},
            {"server_busy_cores", usage.cpu_seconds / seconds},
            {"server_requests_per_second", static_cast<double>(usage.request_count) / seconds},
            {"server_sent_bytes_per_second", static_cast<double>(usage.sent_bytes) / seconds}};
  }

  // A follower leaves the schedule once it has every commit from before `end_time_`.
  void run_due_rounds() {
    std::unique_lock lock(mutex_);
    while (!schedule_.empty()) {
      const auto [due_time, index] = schedule_.extract(schedule_.begin()).value();
      lock.unlock();
      std::this_thread::sleep_until(due_time);
      const Deadline next_due_time = get_deadline_after(client::choose_poll_delay());
      bool needs_round = false;
      failures_.try_run([&] { needs_round = run_round(*followers_[index]); });
      lock.lock();
      if (needs_round) {
        schedule_.emplace(next_due_time, index);
      }
    }
  }

  // Returns whether the follower needs another round.
  bool run_round(SimulatedFollower& follower) {
    if (Clock::now() > end_time_ + kDrainTimeout) {
      throw Error(ErrorCode::unavailable, "a follower lags by more than {}",
                  format_duration(kDrainTimeout));
    }
    const size_t old_position = trunk_.get_position(follower.get_tip());
    round_durations_.measure_call([&] { follower.run_round(); });
    const size_t new_position = trunk_.get_position(follower.get_tip());
    if (new_position < old_position) {
      throw Error(ErrorCode::corruption, "the trunk went back from position {} to {}", old_position,
                  new_position);
    }
    for (size_t position = old_position + 1; position <= new_position; ++position) {
      const Clock::time_point arrival_time = trunk_.get_arrival_time(position);
      if (start_time_ <= arrival_time && arrival_time < end_time_) {
        lags_.add_sample(get_seconds_since(arrival_time));
      }
    }
    return trunk_.get_arrival_time(new_position + 1) < end_time_;
  }

  const Deployment& deployment_;
  const FollowOptions& options_;
  const SourceRepository source_;
  Trunk trunk_{source_, deployment_, options_.commits_per_push};
  std::optional<SmartHttpClient> observer_client_;
  std::vector<git::SparseProfile> profiles_;
  std::vector<std::optional<SimulatedFollower>> followers_;
  Clock::time_point start_time_;  // Of the measurement.
  Clock::time_point end_time_;
  Samples lags_;
  Samples round_durations_;
  FailureLog failures_;

  std::mutex mutex_;
  std::set<std::pair<Clock::time_point, size_t>> schedule_;  // The next round of each follower.
};

}  // namespace

Json run_follow(const Deployment& deployment, const FollowOptions& options) {
  return FollowBenchmark(deployment, options).run_phases();
}

}  // namespace weir::bench
