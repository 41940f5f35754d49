// Lets a submit whose replay keeps losing to plain pushes delay those for a while.
//
// A hold is advice, and is kept in memory only. Nothing is wrong if a voter misses or forgets one:
// the submit's batch is then built again.

#pragma once

#include <condition_variable>
#include <map>
#include <mutex>

#include "replication/model/repositories.h"
#include "util/clock.h"

namespace weir::server {

// Thread-safe.
class BranchHolds {
 public:
  static constexpr Milliseconds kMaxDuration{60'000};

  // Replaces any hold of `branch` by one for `duration`, up to kMaxDuration. Zero ends it.
  void set_hold(replication::RepositoryId repository_id, const std::string& branch,
                Milliseconds duration);

  // Returns once `branch` is not held, and after kMaxDuration at the latest.
  void wait_for_release(replication::RepositoryId repository_id, const std::string& branch);

 private:
  std::mutex mutex_;  // Guards `end_times_`.
  std::condition_variable changed_;
  std::map<std::pair<replication::RepositoryId, std::string>, Deadline> end_times_;
};

}  // namespace weir::server
