#pragma once

#include "server/repository/registry.h"

namespace weir::server {

// Tells a voter's replica the latest state whose catalogs the voter has opened. See
// Replica::set_recovery_point(). Thread-safe.
class RecoveryPointTracker {
 public:
  // `repositories` must outlive the tracker.
  explicit RecoveryPointTracker(RepositoryRegistry& repositories);

  // Also runs in the background.
  void advance_point();

 private:
  bool has_catalogs(const replication::State& state);

  RepositoryRegistry& repositories_;
  std::mutex mutex_;  // Guards `candidate_`.
  // Under constant pushes the catalogs may never equal the latest state, but they reach this one.
  replication::StatePtr candidate_;
  PeriodicTask task_;
};

}  // namespace weir::server
