// Runs the real rules of staged heads, AppliedState and state machine on several voters, under a
// seeded schedule with no clock. Each answer of a poll is a step of its own, so anything may happen
// between two of them. The log itself is a list, as Raft makes it.
//
// Voters lag, restart from an earlier state, discard staged entries, are upgraded and downgraded,
// and are replaced while the old machine keeps running. Any process submits any voter change at any
// time. In other schedules the voters stay the same, and one member omits an entry.

#pragma once

#include <random>

#include "replication/model/members.h"
#include "replication/peer/staged_heads.h"
#include "replication/simulation/raft_model.h"
#include "replication/state/state_machine.h"

namespace weir::replication {

// Deliberate faults in how the rules are used. The simulation must find each.
enum class BarrierDefect {
  none,
  polls_minority,
  answers_published_position,
  qualifies_without_proposals,
  qualifies_by_own_member,
  ignores_discards,
  ignores_epoch_of_caller,
  qualifies_during_change,
  allows_concurrent_changes,
  omits_replacement_record,
};

class BarrierSimulation {
 public:
  BarrierSimulation(uint64_t seed, BarrierDefect defect);

  // Throws Violation if a barrier misses an entry that was published before it began.
  void run();

  struct Coverage {
    size_t barrier_count = 0;
    size_t lagging_barrier_count = 0;      // The reader had not staged all published entries.
    size_t later_epoch_barrier_count = 0;  // After a voter change.
  };
  const Coverage& get_coverage() const { return coverage_; }

 private:
  // A question to the voters that is in progress.
  struct Poll {
    std::vector<std::string> unanswered_names;
    size_t missing_answer_count = 0;
    Sequence head = 0;  // The latest answer.
  };
  struct Publication : Poll {
    StagedState staged;
  };
  struct Qualification : Poll {
    StagedHeadQualification::Basis basis;
  };
  struct Barrier : Poll {
    VoterEpoch epoch;
    Sequence required_sequence = 0;
    bool is_lagging = false;
  };
  // The memory of a weir-server process.
  struct Process {
    explicit Process(const State& stored_state) : state(stored_state, 0) {}

    AppliedState state;
    Membership announced_membership;
    StagedHeadQualification qualification;
    std::optional<Publication> publication;
    std::optional<Qualification> qualification_poll;
    std::optional<Barrier> barrier;
  };
  struct Machine {
    std::string name;
    std::unique_ptr<Process> process;
    State stored_state;
    bool has_old_program = false;  // Of a release that lacks kVoterChangeFormatLevel.
    bool is_lagging = false;       // It stages nothing.
    int partition_side = 0;
    bool is_member_removed = false;
    size_t max_entry_count = SIZE_MAX;  // Set when its successor starts.
    std::optional<size_t> omitted_index;
  };
  struct Replacement {
    Machine* old_machine = nullptr;
    RequestId record_id;
  };

  size_t pick(size_t count) { return random_() % count; }
  Machine& pick_machine();
  Machine& add_machine(const std::string& name);
  AppliedView get_view(const Machine& machine) const;
  Sequence get_member_head(const Machine& machine) const;

  void inject_fault();
  void run_step();

  RequestId submit(const Machine& machine, ByteView encoded_command);
  void submit_voter_change(const Machine& machine);
  void commit_entry();
  void advance_replacement(const Machine& sponsor);

  void stage_entries(Machine& machine);
  void advance_publication(Machine& machine);
  void advance_qualification(Machine& machine);
  void advance_barrier(Machine& machine);

  Poll start_poll(const Machine& machine, const State& staged_state) const;
  // Asks one voter, if one is reachable. Returns whether `poll` has all its answers.
  bool advance_poll(const Machine& machine, Poll& poll,
                    absl::FunctionRef<std::optional<Sequence>(Machine&)> ask);

  const BarrierDefect defect_;
  std::mt19937_64 random_;
  const bool has_diverging_member_;
  std::vector<std::unique_ptr<Machine>> machines_;
  std::vector<Bytes> log_;
  std::vector<RequestPart> proposals_;
  State log_state_;  // After all of `log_`.
  // These two hold until the next fault.
  bool has_writes_ = false;
  bool completes_changes_ = false;
  std::optional<Replacement> replacement_;
  Sequence published_sequence_ = 0;  // The latest of any process.
  Coverage coverage_;
};

}  // namespace weir::replication
