#pragma once

#include <map>

#include "replication/model/retention_ticker.h"
#include "replication/peer/peer_client.h"
#include "replication/replica.h"
#include "util/threads.h"

namespace weir::replication {

// The periodic work that one voter does for the cluster: retention ticks, aborting stuck sweeps,
// membership changes and announcements, and log trimming. Leadership only avoids duplicate work;
// every step is safe when two voters take it at once.
class LeaderDuties {
 public:
  // All arguments must outlive the duties.
  LeaderDuties(Replica& replica, EtcdClient& etcd, PeerClient& peers);

 private:
  using Duty = void (LeaderDuties::*)(const std::stop_token&);

  // Returns a task that runs `duty` while this voter leads.
  PeriodicTask::Task bind_duty(Duty duty);

  void advance_retention_clock(const std::stop_token& stop_token);
  void abort_stuck_sweeps(const std::stop_token& stop_token);
  void reconcile_members(const std::stop_token& stop_token);
  void announce_membership(const std::stop_token& stop_token);
  void trim_log(const std::stop_token& stop_token);

  Replica& replica_;
  EtcdClient& etcd_;
  PeerClient& peers_;

  // Each of these belongs to one task.
  RetentionTicker ticker_;
  std::map<std::pair<RepositoryId, Epoch>, Clock::time_point> sweep_start_times_;
  Sequence trimmed_sequence_ = 0;

  PeriodicTask retention_task_;
  PeriodicTask sweep_task_;
  PeriodicTask membership_task_;
  PeriodicTask announcement_task_;
  PeriodicTask trim_task_;
};

}  // namespace weir::replication
