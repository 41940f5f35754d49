#include "server/watch/change_notifier.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <map>
#include <span>

#include "git/patterns.h"
#include "replication/model/protection.h"
#include "replication/model/refs.h"
#include "server/metrics/work_counters.h"

namespace weir::server {
namespace {

// Bounds the rate of writes to each watcher, however many pushes there are.
constexpr Milliseconds kSignalInterval{50};
constexpr Milliseconds kBarrierInterval{1'000};
// While nothing changes, only the deadlines of the subscriptions need a pass.
constexpr Milliseconds kIdleScanInterval{500};
// Longer than an election.
constexpr Milliseconds kBarrierTimeout{2'000};
// Watchers that become runnable all at once would delay every thread of a push. At this rate they
// use less than half of the cores (journal/request-cost.md).
constexpr Milliseconds kWakeupPause{1};
constexpr size_t kWakeupsPerCoreAndPause = 8;
// Bounds the matching of one pattern in one pass. If more changed refs start with the pattern's
// literal prefix, its watchers read the changes themselves.
constexpr size_t kMaxMatchedChangeCount = 1'000;

// The changes of one repository in `state` after `start_position`.
class RecentChanges {
 public:
  RecentChanges(const replication::State& state, replication::RepositoryId repository_id,
                uint64_t start_position)
      : repository_(find_repository(state, repository_id)),
        is_complete_(repository_ &&
                     get_ref_history_start_id(state, repository_id) <= start_position &&
                     get_last_expired_change_id(state, repository_id) <= start_position &&
                     list_former_default_branches(state, repository_id, start_position).empty()) {
    visit_ref_changes(state, repository_id, start_position, [&](const auto& change) {
      ref_names_.push_back(change.name);
      return is_complete_;
    });
    std::ranges::sort(ref_names_);
  }

  // `patterns` must outlive this object.
  bool may_match(const std::vector<std::string>& patterns) {
    if (!is_complete_ || ref_names_.empty()) {
      return !is_complete_;
    }
    return patterns.empty() ||
           std::ranges::any_of(patterns, std::bind_front(&RecentChanges::has_match, this));
  }

 private:
  bool has_match(std::string_view pattern) {
    const auto [entry, is_new] = results_by_pattern_.try_emplace(pattern);
    if (is_new) {
      const std::span<const std::string> names = find_candidates(pattern);
      entry->second = names.size() > kMaxMatchedChangeCount ||
                      std::ranges::any_of(names, [&](const std::string& name) {
                        return match_ref_pattern(*repository_, pattern, name);
                      });
    }
    return entry->second;
  }

  // The changed refs that start with the literal prefix of `pattern`.
  std::span<const std::string> find_candidates(std::string_view pattern) const {
    const std::string_view prefix = pattern == replication::kDefaultBranchPattern
                                        ? repository_->default_branch
                                        : git::get_literal_prefix(pattern);
    return std::ranges::equal_range(ref_names_, prefix, {}, [&](std::string_view name) {
      return name.substr(0, prefix.size());
    });
  }

  const std::optional<replication::RepositoryRecord> repository_;
  bool is_complete_;  // Whether `ref_names_` has every ref that differs, also HEAD.
  std::vector<std::string> ref_names_;  // Sorted.
  absl::flat_hash_map<std::string_view, bool> results_by_pattern_;
};

}  // namespace

void ChangeNotifier::Subscription::request_signal(uint64_t position, Deadline deadline,
                                                  std::function<void()> callback) {
  const std::scoped_lock lock(mutex_);
  signal_.position = position;
  deadline_ = deadline;
  callback_ = std::move(callback);
}

std::optional<ChangeNotifier::WatchSignal> ChangeNotifier::Subscription::take_signal() {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(callback_, nullptr)) {
    return std::nullopt;
  }
  if (!signal_.state) {
    throw Error(ErrorCode::unavailable, "the node cannot reach a quorum");
  }
  return std::exchange(signal_, {});
}

ChangeNotifier::ChangeNotifier(replication::Replica& replica, std::stop_token drain_token)
    : replica_(replica),
      drain_token_(std::move(drain_token)),
      wakeups_per_pause_(kWakeupsPerCoreAndPause * get_core_count()),
      task_("watch notification", kSignalInterval,
            std::bind_front(&ChangeNotifier::signal_watchers, this)) {}

std::shared_ptr<ChangeNotifier::Subscription> ChangeNotifier::add_subscription(
    replication::RepositoryId repository_id, std::vector<std::string> patterns) {
  auto subscription = std::make_shared<Subscription>(repository_id, std::move(patterns));
  const std::scoped_lock lock(mutex_);
  added_subscriptions_.push_back(subscription);
  subscription_added_.notify_one();
  return subscription;
}

bool ChangeNotifier::collect_subscriptions(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  subscription_added_.wait(
      lock, stop_token, [&] { return !subscriptions_.empty() || !added_subscriptions_.empty(); });
  const bool has_new_subscription = !added_subscriptions_.empty();
  std::ranges::move(std::exchange(added_subscriptions_, {}), std::back_inserter(subscriptions_));
  return has_new_subscription;
}

std::vector<std::shared_ptr<ChangeNotifier::Subscription>> ChangeNotifier::list_subscriptions() {
  std::vector<std::shared_ptr<Subscription>> held;
  std::erase_if(subscriptions_, [&](const std::weak_ptr<Subscription>& entry) {
    std::shared_ptr<Subscription> subscription = entry.lock();
    if (!subscription) {
      return true;
    }
    held.push_back(std::move(subscription));
    return false;
  });
  return held;
}

bool ChangeNotifier::check_is_current() {
  if (Clock::now() < barrier_deadline_) {
    return true;
  }
  try {
    replica_.read_current_state(kBarrierTimeout);
  } catch (const Error&) {
    return false;
  }
  barrier_deadline_ = get_deadline_after(kBarrierInterval);
  return true;
}

// A watcher that is not waiting is skipped. If it thereby misses a change, its position is below
// `scanned_position_` in a later pass, which wakes it.
void ChangeNotifier::signal_watchers(const std::stop_token& stop_token) {
  const bool has_new_subscription = collect_subscriptions(stop_token);
  const bool is_current = subscriptions_.empty() || is_draining() || check_is_current();
  const bool wakes_all = !is_current || is_draining();
  const replication::StatePtr state = replica_.get_state();
  const Clock::time_point start_time = Clock::now();
  if (!wakes_all && !has_new_subscription && state->get_last_id() == scanned_position_ &&
      start_time < scan_deadline_) {
    return;
  }
  scan_deadline_ = start_time + kIdleScanInterval;
  const auto subscriptions = list_subscriptions();
  std::map<replication::RepositoryId, RecentChanges> changes_by_repository;
  size_t wakeup_count = 0;
  for (const std::shared_ptr<Subscription>& subscription : subscriptions) {
    const replication::RepositoryId id = subscription->repository_id_;
    const bool may_match = changes_by_repository.try_emplace(id, *state, id, scanned_position_)
                               .first->second.may_match(subscription->patterns_);
    std::unique_lock lock(subscription->mutex_);
    if (!subscription->callback_) {
      scan_deadline_ = start_time;
      continue;
    }
    WatchSignal& signal = subscription->signal_;
    if (!may_match && signal.position >= scanned_position_) {
      signal.position = std::max(signal.position, state->get_last_id());
      if (!wakes_all && start_time < subscription->deadline_) {
        continue;
      }
    }
    signal.state = is_current ? state : nullptr;
    const std::function<void()> callback = std::exchange(subscription->callback_, nullptr);
    lock.unlock();
    callback();
    if (++wakeup_count % wakeups_per_pause_ == 0) {
      sleep_unless_stopped(stop_token, kWakeupPause);
    }
  }
  scanned_position_ = state->get_last_id();
  get_work_counters().watcher_wakeup_count += wakeup_count;
}

}  // namespace weir::server
