#include "server/submit/branch_holds.h"

#include "util/blocking.h"

namespace weir::server {

void BranchHolds::set_hold(replication::RepositoryId repository_id, const std::string& branch,
                           Milliseconds duration) {
  const std::scoped_lock lock(mutex_);
  const Clock::time_point now = Clock::now();
  end_times_[{repository_id, branch}] = now + std::min(duration, kMaxDuration);
  std::erase_if(end_times_, [&](const auto& hold) { return hold.second <= now; });
  changed_.notify_all();
}

void BranchHolds::wait_for_release(replication::RepositoryId repository_id,
                                   const std::string& branch) {
  const std::pair key(repository_id, branch);
  const Deadline deadline = get_deadline_after(kMaxDuration);
  // Declared first: its end may wait for a slot, which must not happen under the lock.
  std::optional<BlockingScope> blocking;
  std::unique_lock lock(mutex_);
  for (auto hold = end_times_.find(key); hold != end_times_.end(); hold = end_times_.find(key)) {
    const Deadline end_time = std::min(hold->second, deadline);
    if (Clock::now() >= end_time) {
      return;
    }
    if (!blocking) {
      blocking.emplace();
    }
    changed_.wait_until(lock, end_time);
  }
}

}  // namespace weir::server
