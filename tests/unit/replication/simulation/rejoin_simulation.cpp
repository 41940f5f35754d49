#include "replication/simulation/rejoin_simulation.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

#include "replication/model/members.h"
#include "replication/rejoin/resume_check.h"

namespace weir::replication {
namespace {

constexpr size_t kFaultCount = 30;
constexpr size_t kMaxStepsBetweenFaults = 400;
constexpr size_t kMaxRecoverySteps = 200'000;
constexpr Milliseconds kStepDuration{20};

}  // namespace

RejoinSimulation::RejoinSimulation(uint64_t seed, RejoinDefect defect)
    : defect_(defect),
      random_(seed),
      raft_(seed % 3 == 0 ? 5 : 3),
      machines_(raft_.members.size()) {}

void RejoinSimulation::run() {
  for (size_t fault = 0; fault < kFaultCount; ++fault) {
    // Half of the faults come in bursts, which hit voters in the middle of a rejoin.
    for (size_t step = pick(pick(2) == 0 ? kMaxStepsBetweenFaults : 30); step > 0; --step) {
      run_cluster_step();
    }
    inject_fault();
  }
  heal_and_check_recovery();
}

void RejoinSimulation::run_with_operator() {
  for (size_t fault = 0; fault < kFaultCount; ++fault) {
    for (size_t step = pick(pick(2) == 0 ? kMaxStepsBetweenFaults : 30); step > 0; --step) {
      run_cluster_step();
      if (pick(10) == 0) {
        declare_disk_current(pick(machines_.size()));
      }
    }
    inject_fault();
  }
  heal_and_check_recovery();
  check_resumption_after_power_loss();
  heal_and_check_recovery();
}

// The operator declares a current disk, and by mistake an old one, unless nothing shows its age.
void RejoinSimulation::declare_disk_current(size_t index) {
  Machine& machine = machines_[index];
  const RaftPosition position = raft_.members[index].disk.get_position();
  const ResumeEvidence evidence{.lacks_recorded_entry = position.index < machine.recorded_index};
  const bool is_visibly_old =
      evidence.lacks_recorded_entry || (machine.marker && position < machine.marker->position);
  if (!machine.process || machine.process->controller.is_trusted() ||
      machine.process->replacement_serial != 0 || (machine.is_impaired && !is_visibly_old)) {
    return;
  }
  VoterReports poll{.majority = get_majority(machines_.size())};
  for (size_t other = 0; other < machines_.size(); ++other) {
    if (other != index && machines_[other].process &&
        raft_.members[other].partition_side == raft_.members[index].partition_side) {
      poll.reports.push_back(machines_[other].process->controller.get_report());
    }
  }
  RejoinController& controller = machine.process->controller;
  LocalEvidence local = controller.get_evidence({});
  local.is_behind_marker &= defect_ != RejoinDefect::resumes_on_old_disk;
  if (find_resume_refusal(
          local, defect_ == RejoinDefect::resumes_on_old_disk ? ResumeEvidence{} : evidence, poll)
          .empty()) {
    ++coverage_.resumption_count;
    controller.declare_disk_current();
    observe_member(index, controller.get_report().has_quorum);
  } else {
    coverage_.refused_resumption_count += is_visibly_old ? 1 : 0;
  }
}

void RejoinSimulation::check_resumption_after_power_loss() {
  for (size_t step = 0; std::ranges::any_of(machines_, &Machine::is_impaired); ++step) {
    if (step == kMaxRecoverySteps) {
      throw Violation("a voter stays impaired:" + describe_voters());
    }
    run_cluster_step();
  }
  const size_t majority = get_majority(machines_.size());
  const size_t first_dead_index = pick(machines_.size());
  for (size_t index = 0; index < machines_.size(); ++index) {
    reboot(index);
    const bool is_dead = (index + first_dead_index) % machines_.size() >= majority;
    raft_.members[index].partition_side = is_dead ? static_cast<int>(index) + 1 : 0;
  }
  const size_t committed_count = raft_.get_committed().size();
  for (size_t step = 0; step < kMaxStepsBetweenFaults; ++step) {
    run_cluster_step();
  }
  if (raft_.get_committed().size() > committed_count) {
    throw Violation("a majority resumed with no declaration");
  }
  for (size_t step = 0; raft_.get_committed().size() == committed_count; ++step) {
    if (step == kMaxRecoverySteps) {
      throw Violation("a majority of current disks did not resume:" + describe_voters());
    }
    run_cluster_step();
    if (const size_t index = pick(machines_.size()); raft_.members[index].partition_side == 0) {
      declare_disk_current(index);
    }
  }
}

DiskStatus RejoinSimulation::read_disk(size_t index) const {
  const RaftDisk& disk = raft_.members[index].disk;
  if (disk.id == 0) {
    return {};
  }
  const Machine& machine = machines_[index];
  return {disk.get_position(),
          disk.commit_index,
          {fmt::format("{} {}", machine.boot_number, machine.file_number)},
          disk.is_joining};
}

void RejoinSimulation::inject_fault() {
  const size_t index = pick(machines_.size());
  machines_[index].copies.push_back({raft_.members[index].disk, machines_[index].file_number});
  switch (pick(8)) {
    case 0:
      kill_process(index);
      break;
    case 1:
      reboot(index);
      break;
    case 2:
      for (size_t other = 0; other < machines_.size(); ++other) {
        reboot(other);
      }
      break;
    case 3:
    case 4:
      for (RaftMember& member : raft_.members) {
        member.partition_side = static_cast<int>(pick(3) == 0);
      }
      break;
    default:
      damage_disk(index);
  }
}

void RejoinSimulation::kill_process(size_t index) {
  machines_[index].process.reset();
  raft_.members[index].is_running = false;
  raft_.members[index].is_leader = false;
}

void RejoinSimulation::reboot(size_t index) {
  kill_process(index);
  machines_[index].marker.reset();
  ++machines_[index].boot_number;
}

void RejoinSimulation::damage_disk(size_t index) {
  Machine& machine = machines_[index];
  const size_t other_impaired_count =
      std::ranges::count(machines_, true, &Machine::is_impaired) - (machine.is_impaired ? 1 : 0);
  if (other_impaired_count >= machines_.size() - get_majority(machines_.size())) {
    return;
  }
  kill_process(index);
  machine.is_impaired = true;
  const DiskCopy copy = pick(4) == 0 ? DiskCopy{} : machine.copies[pick(machine.copies.size())];
  raft_.members[index].disk = copy.disk;
  // An overwrite in place keeps the file's identity. It is detected unless the copy is newer than
  // the marker, which is the documented limit.
  const bool is_in_place = pick(4) != 0 && copy.file_number == machine.file_number &&
                           (!machine.marker || copy.disk.get_position() < machine.marker->position);
  if (!is_in_place) {
    machine.file_number = ++last_file_number_;
  }
}

void RejoinSimulation::run_cluster_step() {
  now_ += kStepDuration;
  const size_t index = pick(machines_.size());
  const size_t action = pick(20);
  if (action < 10) {
    run_supervisor_step(index);
    return;
  }
  if (!raft_.find_leader(index) && action < 12) {
    raft_.hold_election(index);
    return;
  }
  for (size_t leader = 0; leader < machines_.size(); ++leader) {
    if (action == 12) {
      raft_.propose_write(leader);
    } else if (action == 13) {
      raft_.promote_learner(leader);
    } else {
      raft_.replicate(leader, index, pick(2) == 0 ? 1 : 1000);
    }
  }
}

void RejoinSimulation::heal_and_check_recovery() {
  for (RaftMember& member : raft_.members) {
    member.partition_side = 0;
  }
  const size_t committed_count = raft_.get_committed().size();
  const auto is_trusted = [](const Machine& machine) {
    return machine.process && machine.process->controller.is_trusted();
  };
  for (size_t step = 0; step < kMaxRecoverySteps; ++step) {
    run_cluster_step();
    const std::vector<RaftEntry>& committed = raft_.get_committed();
    if (committed.size() > committed_count && committed.back().voters.size() == machines_.size() &&
        std::ranges::all_of(machines_, is_trusted)) {
      return;
    }
  }
  throw Violation("the cluster did not recover:" + describe_voters());
}

std::string RejoinSimulation::describe_voters() const {
  std::string text;
  for (size_t index = 0; index < machines_.size(); ++index) {
    const RaftMember& member = raft_.members[index];
    const VoterReport report = machines_[index].process->controller.get_report();
    text += fmt::format(
        " [id {} state {} position {}.{} commit {} running {} leader {} voters {}]", member.disk.id,
        static_cast<int>(report.rejoin_state), report.position.term, report.position.index,
        report.known_commit_index, member.is_running, member.is_leader,
        member.disk.log.empty() ? std::set<MemberId>() : member.disk.log.back().voters);
  }
  return text;
}

void RejoinSimulation::run_supervisor_step(size_t index) {
  std::optional<Process>& process = machines_[index].process;
  if (!process) {
    if (pick(4) == 0) {
      process.emplace(RejoinController(std::to_string(index)));
      begin_rejoin(index);
    }
  } else if (raft_.members[index].is_running) {
    watch_member(index);
  } else if (process->controller.is_trusted() || defect_ == RejoinDefect::starts_unconditionally) {
    start_member(index);
  } else if (process->replacement_serial != 0) {
    await_replacement(index);
  } else if (process->next_polled_index < machines_.size()) {
    poll_next_voter(index);
  } else {
    act_on_poll(index);
  }
}

void RejoinSimulation::begin_rejoin(size_t index) {
  raft_.members[index].is_running = false;
  raft_.members[index].is_leader = false;
  std::optional<ContinuityMarker> marker = machines_[index].marker;
  if (marker && defect_ == RejoinDefect::ignores_marker_position) {
    marker->position = {};
  }
  machines_[index].process->controller.begin(read_disk(index), marker,
                                             /*has_applied_entries=*/false);
}

// One report per step, so that other voters act between the reports of one poll.
void RejoinSimulation::poll_next_voter(size_t index) {
  Process& process = *machines_[index].process;
  process.next_polled_index += process.next_polled_index == index ? 1 : 0;
  const size_t other = process.next_polled_index++;
  if (other >= machines_.size()) {
    return;
  }
  if (machines_[other].process &&
      raft_.members[other].partition_side == raft_.members[index].partition_side) {
    const RejoinController& controller = machines_[other].process->controller;
    observe_member(other, controller.get_report().has_quorum);
    process.poll.reports.push_back(controller.get_report());
  } else if (defect_ != RejoinDefect::ignores_silent_voters) {
    process.poll.silent_voter_names.push_back(std::to_string(other));
  }
}

void RejoinSimulation::act_on_poll(size_t index) {
  Process& process = *machines_[index].process;
  VoterReports poll = std::exchange(process.poll, {});
  process.next_polled_index = 0;
  poll.majority = defect_ == RejoinDefect::allows_any_assistant ? machines_.size() + 1
                                                                : get_majority(machines_.size());
  const StartAction action = process.controller.decide(poll).action;
  if (action == StartAction::start_trusted || action == StartAction::start_assisting) {
    coverage_.assistance_count += process.controller.is_trusted() ? 0 : 1;
    start_member(index);
  } else if (action == StartAction::request_replacement) {
    const size_t sponsor =
        std::stoul(std::ranges::find_if(poll.reports, &VoterReport::has_quorum)->name);
    if (const std::optional<size_t> leader = raft_.find_leader(sponsor)) {
      process.replacement_id = raft_.allocate_member_id(index);
      process.replacement_serial =
          raft_.propose_replacement(*leader, index, process.replacement_id);
      machines_[index].is_impaired |= process.replacement_serial != 0;
    }
  }
}

// The call may time out although the replacement is committed, then or later.
void RejoinSimulation::await_replacement(size_t index) {
  Machine& machine = machines_[index];
  if (pick(12) == 0) {
    machine.process->replacement_serial = 0;
    begin_rejoin(index);
  } else if (raft_.is_committed(machine.process->replacement_serial)) {
    ++coverage_.replacement_count;
    machine.process->replacement_serial = 0;
    machine.marker.reset();
    machine.file_number = ++last_file_number_;
    raft_.members[index].disk = {.id = machine.process->replacement_id, .is_joining = true};
    machine.process->controller.complete_replacement();
    start_member(index);
  }
}

void RejoinSimulation::start_member(size_t index) {
  if (raft_.members[index].disk.id == 0) {
    raft_.bootstrap(index);
    machines_[index].file_number = ++last_file_number_;
  }
  raft_.members[index].is_running = true;
  machines_[index].process->start_time = now_;
}

void RejoinSimulation::watch_member(size_t index) {
  Process& process = *machines_[index].process;
  observe_member(index, raft_.can_read_linearizably(index));
  if (raft_.is_told_of_removal(index)) {
    process.controller.suspect_disk();
    begin_rejoin(index);
  } else if (process.controller.should_stop(now_ - process.start_time)) {
    begin_rejoin(index);
  }
}

void RejoinSimulation::observe_member(size_t index, bool has_quorum) {
  Machine& machine = machines_[index];
  RejoinController& controller = machine.process->controller;
  controller.observe(read_disk(index), has_quorum);
  raft_.members[index].disk.is_joining &= !controller.is_trusted();
  if (std::optional<ContinuityMarker> marker = controller.get_marker()) {
    machine.recorded_index = std::max(machine.recorded_index, marker->commit_index);
    machine.marker = std::move(marker);
  }
  if (controller.is_trusted() && raft_.is_stable_voter(index)) {
    machine.is_impaired = false;
  }
}

}  // namespace weir::replication
