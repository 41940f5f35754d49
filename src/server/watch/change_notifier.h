#pragma once

#include <condition_variable>
#include <vector>

#include "platform/threads.h"
#include "replication/replica.h"

namespace weir::server {

// Wakes a watcher when a ref that it selects changes. One thread follows the replica and reads each
// change for all of them, so thousands of watchers share no lock with a push or with each other.
// Thread-safe.
class ChangeNotifier {
 public:
  struct WatchSignal {
    replication::StatePtr state;  // It may be older than the replica's.
    uint64_t position = 0;        // The watcher has seen every selected change up to it.
  };

  // Of one watcher.
  class Subscription {
   public:
    Subscription(replication::RepositoryId repository_id, std::vector<std::string> patterns)
        : repository_id_(repository_id), patterns_(std::move(patterns)) {}

    // Makes the notifier call `callback` once: when a selected ref may have changed after
    // `position`, when the node drains or cannot show that it is current, or soon after `deadline`.
    void request_signal(uint64_t position, Deadline deadline, std::function<void()> callback);
    // Returns nullopt, and withdraws the request, if the callback has not been called. Throws
    // unavailable if the node is not current.
    std::optional<WatchSignal> take_signal();

   private:
    friend class ChangeNotifier;

    const replication::RepositoryId repository_id_;
    const std::vector<std::string> patterns_;
    std::mutex mutex_;                // Guards the fields below.
    std::function<void()> callback_;  // Empty unless the watcher waits.
    Deadline deadline_;
    WatchSignal signal_;  // Its state is null if the node is not current.
  };

  // `replica` must outlive it. Every watcher is signalled after a stop request on `drain_token`.
  ChangeNotifier(replication::Replica& replica, std::stop_token drain_token);

  bool is_draining() const { return drain_token_.stop_requested(); }

  // The notifier serves the subscription for as long as it is held. Empty `patterns` select every
  // ref.
  std::shared_ptr<Subscription> add_subscription(replication::RepositoryId repository_id,
                                                 std::vector<std::string> patterns);

 private:
  // Waits until there is one. Returns whether any is new.
  bool collect_subscriptions(const std::stop_token& stop_token);
  std::vector<std::shared_ptr<Subscription>> list_subscriptions();
  void signal_watchers(const std::stop_token& stop_token);
  // Passes a read barrier, unless the last one is recent.
  bool check_is_current();

  replication::Replica& replica_;
  const std::stop_token drain_token_;
  const size_t wakeups_per_pause_;
  std::mutex mutex_;  // Guards `added_subscriptions_`.
  std::condition_variable_any subscription_added_;
  std::vector<std::weak_ptr<Subscription>> added_subscriptions_;

  // Used by `task_` only.
  std::vector<std::weak_ptr<Subscription>> subscriptions_;
  uint64_t scanned_position_ = 0;  // The last id of the previous pass's state.
  Deadline scan_deadline_;         // A pass before it is skipped if the state has not changed.
  Deadline barrier_deadline_;

  PeriodicTask task_;
};

}  // namespace weir::server
