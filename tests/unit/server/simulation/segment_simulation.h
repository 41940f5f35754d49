// Follows segments from a push to their deletion, through faults (journal/segment-simulation.md).
//
// First, pushes, merges, collections, repair, cleanup and the object-store tier run on all voters
// at once, with pauses of any length between their steps. Voters are killed and cut off, disks fill
// up, and a disk is replaced whenever all voters have called themselves healthy. Each committed
// segment must have enough copies at each entry of the log, and each read must be right.
//
// Then the faults end. With the disks nine tenths full and a dead object revived at each step,
// garbage collection must free the dead space, and nothing that is unreferenced may stay.

#pragma once

#include "server/maintenance/space_reclaimer.h"
#include "server/simulation/workload.h"

namespace weir::server::simulation {

struct Coverage {
  uint64_t push_count = 0;
  uint64_t disk_replacement_count = 0;
  uint64_t stale_receipt_count = 0;
  uint64_t deleted_object_count = 0;
  uint64_t rewritten_segment_count = 0;
  uint64_t evicted_byte_count = 0;
  uint64_t store_deletion_count = 0;
  uint64_t decayed_object_count = 0;
};

class SegmentSimulation {
 public:
  // Adds to `coverage`.
  SegmentSimulation(uint64_t seed, Coverage& coverage);
  ~SegmentSimulation();

  // Throws Violation.
  void run();

 private:
  using Activity = std::function<void(Process&)>;

  // Does nothing if the voter is down, or already runs the activity `name`.
  void start_activity(Voter& voter, std::string_view name, Activity activity);
  void start_random_activity(Voter& voter);
  void start_tier_activity(Voter& voter);
  void inject_random_fault(Voter& voter);
  void replace_disks();
  bool are_all_healthy();
  void run_step();
  // Runs one activity, and whatever it starts, to the end. Returns whether it succeeded.
  bool run_alone(Voter& voter, const Activity& activity);

  void collect_garbage(Process& process);
  void reclaim_space(Process& process);
  size_t delete_objects(Process& process);
  void clean_files(Process& process);
  void configure_tier(bool is_enabled, bool is_redundant);
  void advance_clock(Milliseconds duration);
  void abort_sweep();
  // Whether `weir admin status` would show the voter as ready, with nothing missing.
  static bool is_healthy(Process& process);

  void end_faults();
  void converge();
  void check_eviction_of_decayed_objects();
  void check_progress_on_full_disks();
  void check_nothing_is_left();
  // Compares the head of the log with the disks and the store.
  void check_copies(const replication::State& previous_state) const;
  uint64_t count_catalog_bytes() const;

  Coverage& coverage_;
  SimulatedCluster cluster_;
  Scheduler& scheduler_;
  Workload workload_;
  const bool has_tier_;
  Clock::time_point now_;
  std::optional<std::string> violation_;  // Found inside the code under test, which may catch it.
  ReclaimResult reclaimed_;
};

}  // namespace weir::server::simulation
