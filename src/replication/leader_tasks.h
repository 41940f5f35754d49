#pragma once

#include <map>

#include "platform/threads.h"
#include "replication/model/retention_ticker.h"
#include "replication/peer/latency_monitor.h"
#include "replication/replica.h"
#include "replication/voter/etcd_supervisor.h"

namespace weir::replication {

// The periodic work that one voter does for the cluster: retention ticks, aborting stuck sweeps,
// membership changes and announcements, raising the format level, log trimming, and handing over to
// a better-placed voter.
// Leadership only avoids duplicate work; every step is safe when two voters take it at once.
class LeaderTasks {
 public:
  // All arguments must outlive the tasks.
  LeaderTasks(Replica& replica, EtcdClient& etcd, EtcdSupervisor& supervisor, VoterClient& peers,
              const LatencyMonitor& latency_monitor);

 private:
  using TaskMethod = void (LeaderTasks::*)(const std::stop_token&);

  // Returns a task that runs `method` while this voter leads.
  PeriodicTask::Task bind_task(TaskMethod method);

  // Returns when the log has advanced past `state`, or after the interval of idle tasks.
  void wait_for_change(const State& state, const std::stop_token& stop_token);

  void advance_retention_clock(const std::stop_token& stop_token);
  void announce_retention(const std::stop_token& stop_token);
  void abort_stuck_sweeps(const std::stop_token& stop_token);
  void reconcile_members(const std::stop_token& stop_token);
  void reconcile_for_silent_leader(const std::stop_token& stop_token);
  void announce_membership(const std::stop_token& stop_token);
  void raise_format_level(const std::stop_token& stop_token);
  void manage_space(const std::stop_token& stop_token);
  void trim_log(uint64_t retained_count, const std::stop_token& stop_token);
  void transfer_if_slow(const std::stop_token& stop_token);
  void transfer_if_partitioned(const std::stop_token& stop_token);
  bool try_transfer(const std::vector<Member>& candidates);

  Replica& replica_;
  EtcdClient& etcd_;
  EtcdSupervisor& supervisor_;
  VoterClient& peers_;
  const LatencyMonitor& latency_monitor_;

  // Each of these belongs to one task.
  RetentionTicker ticker_;
  std::map<std::pair<RepositoryId, Epoch>, Clock::time_point> sweep_start_times_;
  Sequence trimmed_sequence_ = 0;
  Deadline next_defragmentation_time_;
  Deadline next_transfer_time_;

  PeriodicTask retention_task_;
  PeriodicTask retention_setting_task_;
  PeriodicTask sweep_task_;
  PeriodicTask membership_task_;
  PeriodicTask silent_leader_task_;
  PeriodicTask announcement_task_;
  PeriodicTask format_level_task_;
  PeriodicTask trim_task_;
  PeriodicTask transfer_task_;
  PeriodicTask partition_task_;
};

}  // namespace weir::replication
