#pragma once

#include <map>

#include "client/following/follow_schedule.h"
#include "client/following/followed_refs.h"
#include "client/following/merged_tips.h"
#include "client/following/ref_change_monitor.h"
#include "client/sources/fetch_context.h"
#include "client/store/local_repository.h"
#include "client/transport/progress.h"

namespace weir::client {

class FollowRound;

// Fetches the refs of weir.follow for one workspace, into the host store. It keeps its connections
// between rounds, and never writes to the workspace. Not thread-safe.
class Follower {
 public:
  // It takes its settings from `repository`, and keeps no reference. Throws invalid_input if that
  // workspace cannot follow.
  explicit Follower(LocalRepository& repository);

  // Whether `repository` still has the settings that the constructor has read.
  bool has_settings_of(const LocalRepository& repository) const;

  // Lists the refs, fetches what is due, and records the outcome for `weir status`. If `is_urgent`,
  // every ref is due. Throws what has ended the round, but not the failure of a single ref.
  void run_round(LocalRepository& repository, bool is_urgent);

  // From the first call on, another thread calls `request_round` when a ref that is due has
  // changed.
  void watch_refs(std::function<void()> request_round);

 private:
  friend class FollowRound;

  // A ref that did not fit into the bound is not tried again until then, or until HEAD moves.
  struct Suspension {
    Deadline end_time;
    std::optional<git::ObjectId> head;
    std::string message;
  };

  std::vector<wire::Ref> select_due_values(bool is_urgent);

  const std::vector<std::pair<std::string, std::string>> settings_;
  const uint64_t bytes_per_second_;
  Progress progress_;
  FetchContext context_;
  const std::vector<std::string> patterns_;
  FollowedRefLister lister_;
  std::vector<wire::Ref> listed_refs_;
  Deadline next_listing_time_;
  MergedTips merged_tips_;
  std::mutex schedule_mutex_;
  FollowSchedule schedule_;
  std::map<std::string, Suspension> suspensions_;       // By the ref's name.
  std::map<std::string, git::ObjectId> complete_tips_;  // Of the last round, by the ref's name.
  Deadline next_cleanup_time_;
  std::optional<RefChangeMonitor> monitor_;  // Its thread uses `schedule_`.
};

// Returns weir.followRate in bytes per second. Throws invalid_input.
uint64_t read_follow_rate(const Config& config);

}  // namespace weir::client
