// Applies the log entries on a stopped voter's disk to its stored state, for a recovery.
//
// Uncommitted entries are applied too. Any of them may have been acknowledged, and each is a valid
// request whose submitter was told that it may take effect.

#pragma once

#include "platform/file.h"
#include "replication/rejoin/rejoin_controller.h"
#include "replication/state/state.h"

namespace weir::replication {

struct ReplayResult {
  // The Raft term of the last entry. Zero if etcd's files do not contain the resulting position.
  uint64_t raft_term = 0;
  // Whether etcd's files have later entries, which cannot be applied since earlier ones are absent.
  bool has_gap = false;
};

// Continues from the last of `states`, and appends the state after each entry.
ReplayResult replay_log(const Path& etcd_directory, std::vector<State>& states);

}  // namespace weir::replication
