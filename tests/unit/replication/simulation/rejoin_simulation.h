// Runs decide_start() and RejoinController on every voter of a RaftModel, with a fake clock and
// fake disks, under a seeded schedule of crashes, reboots, partitions, and emptied and rolled-back
// disks.

#pragma once

#include <random>

#include "replication/simulation/raft_model.h"

namespace weir::replication {

// Deliberate faults in how the controller is used. The simulation must find each.
enum class RejoinDefect {
  none,
  starts_unconditionally,
  ignores_silent_voters,
  ignores_marker_position,
  allows_any_assistant,
  resumes_on_old_disk,
};

class RejoinSimulation {
 public:
  RejoinSimulation(uint64_t seed, RejoinDefect defect);

  // Runs the faults, then heals them. Throws Violation if a committed entry is lost, a read is
  // stale, or the cluster does not return to full strength by itself.
  void run();
  // The same with `weir-server resume` at random times, and then a power loss that leaves a bare
  // majority, which must serve after its declarations, and not before.
  void run_with_operator();

  // How often a voter started by each rule, for checking that the schedules reach them.
  struct Coverage {
    size_t assistance_count = 0;
    size_t replacement_count = 0;
    size_t resumption_count = 0;
    size_t refused_resumption_count = 0;  // Of an old disk.
  };
  const Coverage& get_coverage() const { return coverage_; }

 private:
  struct DiskCopy {
    RaftDisk disk;
    uint64_t file_number = 0;
  };
  // The memory of a running weir-server process.
  struct Process {
    RejoinController controller;
    VoterReports poll;
    size_t next_polled_index = 0;
    uint64_t replacement_serial = 0;  // Nonzero while waiting for the answer to a replacement.
    MemberId replacement_id = 0;
    Milliseconds start_time{0};
  };
  struct Machine {
    std::optional<Process> process;
    std::optional<ContinuityMarker> marker;
    uint64_t recorded_index = 0;  // The position file, which is on another disk.
    uint64_t boot_number = 0;
    uint64_t file_number = 0;  // Changes when the log file is created anew.
    std::vector<DiskCopy> copies;
    // It is new, has lost data or is being replaced. A disk is damaged only if at most a minority
    // is impaired afterwards.
    bool is_impaired = true;
  };

  size_t pick(size_t count) { return random_() % count; }
  DiskStatus read_disk(size_t index) const;

  void inject_fault();
  void kill_process(size_t index);
  void reboot(size_t index);
  void damage_disk(size_t index);
  void run_cluster_step();
  void declare_disk_current(size_t index);
  void check_resumption_after_power_loss();
  void heal_and_check_recovery();
  std::string describe_voters() const;

  // The counterpart of EtcdSupervisor.
  void run_supervisor_step(size_t index);
  void begin_rejoin(size_t index);
  void poll_next_voter(size_t index);
  void act_on_poll(size_t index);
  void await_replacement(size_t index);
  void start_member(size_t index);
  void watch_member(size_t index);
  void observe_member(size_t index, bool has_quorum);

  const RejoinDefect defect_;
  std::mt19937_64 random_;
  RaftModel raft_;
  std::vector<Machine> machines_;
  Milliseconds now_{0};
  uint64_t last_file_number_ = 0;
  Coverage coverage_;
};

}  // namespace weir::replication
