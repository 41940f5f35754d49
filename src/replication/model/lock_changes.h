// Lock requests that take effect in the order in which one workspace made them.
//
// A client repeats a request after a failover and then goes on, so a copy can reach the log after
// later requests. Each request therefore has a number, which is logged even if the request is
// refused, and only a number above the workspace's last takes effect.

#pragma once

#include "replication/model/lock_changes.pb.h"
#include "replication/model/locks.h"
#include "replication/state/command.h"

namespace weir::replication {

inline constexpr FormatLevel kLockCommandFormatLevel = 4;

struct ChangeLocksResult {
  AcquireLocksResult acquisition;
  // If it is not 0, nothing changed because the workspace has used this number already.
  uint64_t superseding_number = 0;

  static auto get_fields(auto& self) { return std::tie(self.acquisition, self.superseding_number); }
};

// Has the effects of AcquireLocks and ReleaseLocks. A lock on another spelling is a conflict too.
// Throws conflict if a rule or the default branch has changed so that the scope no longer exists.
struct ChangeLocks {
  static constexpr std::string_view kName = "change_locks";

  proto::LockChange change;

  std::vector<LockRecord> find_conflicts(const State& state) const;

  ChangeLocksResult apply(State& state) const;
  static auto get_fields(auto& self) { return std::tie(self.change); }
};

// For commands: erases the request numbers that were last used before `cutoff_clock_ms`.
void erase_expired_lock_requests(State& state, RepositoryId repository_id,
                                 uint64_t cutoff_clock_ms);

}  // namespace weir::replication
