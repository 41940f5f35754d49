#include "replication/simulation/barrier_simulation.h"

#include <algorithm>

#include "replication/model/format_level.h"
#include "replication/state/command.h"

namespace weir::replication {
namespace {

constexpr size_t kNameCount = 5;
constexpr size_t kFaultCount = 25;
constexpr size_t kMaxStepsBetweenFaults = 1000;

Member make_voter(size_t index) {
  const std::string name(1, static_cast<char>('a' + index));
  return {.name = name, .url = "http://" + name, .etcd_peer_url = "http://etcd-" + name};
}

}  // namespace

BarrierSimulation::BarrierSimulation(uint64_t seed, BarrierDefect defect)
    : defect_(defect), random_(seed), has_diverging_member_(seed % 4 == 0) {
  InitializeMembership founders;
  for (size_t count = has_diverging_member_ ? 3 : 2 + pick(4); count > 0; --count) {
    founders.voters.push_back(make_voter(count - 1));
  }
  const bool is_mixed = pick(4) == 0;
  for (size_t index = 0; index < (has_diverging_member_ ? 3 : kNameCount); ++index) {
    add_machine(make_voter(index).name).has_old_program = is_mixed && pick(3) == 0;
  }
  const FormatLevel level = kVoterChangeFormatLevel - (is_mixed ? 1 : 0);
  for (const Bytes& command : {encode_command(RaiseFormatLevel{level}), encode_command(founders)}) {
    submit(*machines_.front(), command);
    commit_entry();
  }
}

void BarrierSimulation::run() {
  for (size_t fault = 0; fault < kFaultCount; ++fault) {
    completes_changes_ = pick(4) != 0;
    has_writes_ = pick(2) == 0;
    for (size_t step = pick(pick(2) == 0 ? kMaxStepsBetweenFaults : 30); step > 0; --step) {
      run_step();
    }
    inject_fault();
  }
}

BarrierSimulation::Machine& BarrierSimulation::pick_machine() {
  return *machines_[pick(machines_.size())];
}

BarrierSimulation::Machine& BarrierSimulation::add_machine(const std::string& name) {
  return *machines_.emplace_back(new Machine{name, std::make_unique<Process>(State())});
}

AppliedView BarrierSimulation::get_view(const Machine& machine) const {
  AppliedView view = machine.process->state.get_view();
  if (defect_ == BarrierDefect::ignores_discards) {
    view.discard_count = 0;
  }
  return view;
}

Sequence BarrierSimulation::get_member_head(const Machine& machine) const {
  const bool has_omitted = machine.omitted_index && *machine.omitted_index < log_.size();
  return std::min(log_.size() - (has_omitted ? 1 : 0), machine.max_entry_count);
}

void BarrierSimulation::inject_fault() {
  Machine& machine = pick_machine();
  // Other schedules use the last kinds for changes of the voters.
  const size_t kind = pick(10);
  switch (has_diverging_member_ && kind > 4 ? 0 : kind) {
    case 0:
      machine.process = std::make_unique<Process>(machine.stored_state);
      machine.has_old_program =
          pick(8) == 0 && get_format_level(machine.stored_state) < kVoterChangeFormatLevel;
      // After a restart, the member applies its Raft log again.
      if (has_diverging_member_ && machine.name == "a") {
        machine.omitted_index =
            std::max<size_t>(machine.stored_state.get_position().sequence, log_.size() - 1);
      }
      break;
    case 1:
      machine.process->state.discard_staged();
      machine.is_lagging = pick(2) == 0;
      break;
    case 2:
    case 3:
      for (const std::unique_ptr<Machine>& other : machines_) {
        other->is_lagging = pick(3) == 0;
        other->partition_side = static_cast<int>(pick(4) == 0);
      }
      break;
    case 4:
      for (const std::unique_ptr<Machine>& other : machines_) {
        other->is_lagging = false;
        other->partition_side = 0;
      }
      break;
    case 5:
      if (!replacement_ && !machine.is_member_removed && machines_.size() < 2 * kNameCount) {
        machine.is_member_removed = true;
        replacement_ = {&machine};
      }
      break;
    default:
      for (size_t count = 1 + pick(4); count > 0; --count) {
        submit_voter_change(machine);
        commit_entry();
      }
  }
}

void BarrierSimulation::run_step() {
  Machine& machine = pick_machine();
  const size_t action = pick(100);
  if (action < 12) {
    stage_entries(machine);
  } else if (action < 40) {
    advance_publication(machine);
  } else if (action < 60) {
    advance_qualification(machine);
  } else if (action < 90) {
    advance_barrier(machine);
  } else if (action < 92) {
    if (has_writes_ || !proposals_.empty()) {
      commit_entry();
    }
  } else if (action < 94) {
    advance_replacement(machine);
  } else if (action < 96) {
    machine.stored_state = *machine.process->state.get();
  } else if (action < 98) {
    const Membership membership = get_membership(*pick_machine().process->state.get());
    if (membership.version > machine.process->announced_membership.version) {
      machine.process->announced_membership = membership;
    }
  } else if (const State& state = *machine.process->state.get();
             get_format_level(state) < kVoterChangeFormatLevel) {
    if (std::ranges::none_of(machines_, &Machine::has_old_program)) {
      submit(machine, encode_command(RaiseFormatLevel{kVoterChangeFormatLevel,
                                                      get_membership(state).version}));
    }
  } else if (completes_changes_) {
    // The leader's task that ends a change.
    for (const Member& voter : get_membership(state).list_voters()) {
      if (voter.phase != MemberPhase::active) {
        submit(machine, encode_command(CompleteMemberChange{voter.name, voter.phase}));
      }
    }
  }
}

RequestId BarrierSimulation::submit(const Machine& machine, ByteView encoded_command) {
  const RequestId id{machine.process->state.get()->get_position().sequence, random_()};
  proposals_.push_back(split_request(id, encoded_command).front());
  return id;
}

void BarrierSimulation::submit_voter_change(const Machine& machine) {
  const Member voter = make_voter(pick(kNameCount));
  const Membership membership = get_membership(log_state_);
  const auto changing = std::ranges::find_if(
      membership.members, [](const Member& other) { return other.phase != MemberPhase::active; });
  if (changing != membership.members.end() && pick(2) == 0) {
    submit(machine, encode_command(CompleteMemberChange{changing->name, changing->phase}));
  } else if (membership.find_member(voter.name) == nullptr || pick(4) == 0) {
    submit(machine, encode_command(AddMember{voter}));
  } else {
    submit(machine, encode_command(RemoveMember{voter.name}));
  }
}

// An entry with no proposal stands for any other write.
void BarrierSimulation::commit_entry() {
  std::ranges::shuffle(proposals_, random_);
  const size_t count = proposals_.empty() ? 0 : 1 + pick(proposals_.size());
  std::vector<RequestPart> parts(proposals_.end() - count, proposals_.end());
  proposals_.resize(proposals_.size() - count);
  if (defect_ == BarrierDefect::allows_concurrent_changes) {
    for (RequestPart& part : parts) {
      part.request_id.base_sequence = log_.size() + 1;
    }
  }
  apply_entry(log_state_, log_.emplace_back(encode_entry(random_(), parts)));
}

// The counterpart of replace_etcd_member(), after the removal of the old member. That member may
// receive further entries until its successor starts.
void BarrierSimulation::advance_replacement(const Machine& sponsor) {
  if (!replacement_ || sponsor.is_member_removed) {
    return;
  }
  const StatePtr state = sponsor.process->state.get();
  const std::optional<Outcome> outcome = find_outcome(*state, replacement_->record_id);
  const bool is_current = state->get_position().sequence >= published_sequence_;
  if ((outcome && outcome->error_code.empty()) ||
      (is_current && get_format_level(*state) < kVoterChangeFormatLevel) ||
      defect_ == BarrierDefect::omits_replacement_record) {
    replacement_->old_machine->max_entry_count = log_.size();
    add_machine(replacement_->old_machine->name);
    replacement_.reset();
  } else if (is_current && (outcome || replacement_->record_id.nonce == 0)) {
    replacement_->record_id = submit(sponsor, encode_command(RecordVoterReplacement{}));
  }
}

void BarrierSimulation::stage_entries(Machine& machine) {
  AppliedState& state = machine.process->state;
  for (size_t count = machine.is_lagging ? 0 : 1 + pick(20); count > 0; --count) {
    const StatePtr staged = state.get_staged();
    const Sequence sequence = staged->get_position().sequence;
    if (sequence >= get_member_head(machine)) {
      return;
    }
    const bool is_shifted = machine.omitted_index && sequence >= *machine.omitted_index;
    const Bytes& entry = log_[sequence + (is_shifted ? 1 : 0)];
    if (machine.has_old_program) {
      State next = *staged;
      apply_entry(next, entry);
      if (get_format_level(next) >= kVoterChangeFormatLevel) {
        return;
      }
    }
    state.stage({&entry, 1});
  }
}

BarrierSimulation::Poll BarrierSimulation::start_poll(const Machine& machine,
                                                      const State& staged_state) const {
  Membership membership = get_membership(staged_state);
  if (machine.process->announced_membership.version > membership.version) {
    membership = machine.process->announced_membership;
  }
  Poll poll;
  for (const Member& voter : membership.list_confirming_voters()) {
    poll.unanswered_names.push_back(voter.name);
  }
  poll.missing_answer_count = get_majority(poll.unanswered_names.size());
  return poll;
}

// A call reaches any machine that has had the name. A process answers its own call itself.
bool BarrierSimulation::advance_poll(const Machine& machine, Poll& poll,
                                     absl::FunctionRef<std::optional<Sequence>(Machine&)> ask) {
  std::vector<Machine*> reachable;
  for (const std::unique_ptr<Machine>& other : machines_) {
    if (other->partition_side == machine.partition_side &&
        (other->name != machine.name || other.get() == &machine) &&
        std::ranges::count(poll.unanswered_names, other->name) > 0) {
      reachable.push_back(other.get());
    }
  }
  if (poll.missing_answer_count > 0 && !reachable.empty()) {
    Machine& other = *reachable[pick(reachable.size())];
    if (const std::optional<Sequence> answer = ask(other)) {
      std::erase(poll.unanswered_names, other.name);
      --poll.missing_answer_count;
      poll.head = std::max(poll.head, *answer);
    }
  }
  return poll.missing_answer_count == 0;
}

// The counterpart of MajorityLog::publish_staged_entries().
void BarrierSimulation::advance_publication(Machine& machine) {
  AppliedState& state = machine.process->state;
  std::optional<Publication>& publication = machine.process->publication;
  if (!publication || pick(20) == 0) {
    publication.reset();
    if (state.get_staged()->get_position() != state.get()->get_position()) {
      const StagedState staged = state.wait_for_staged_state({}).value();
      publication = {start_poll(machine, *staged.state), staged};
    }
    return;
  }
  const EntryChecksums& entries = publication->staged.entries;
  const auto confirm = [&](Machine& other) -> std::optional<Sequence> {
    if (other.process->state.get_staged()->get_position().sequence < entries.last_sequence) {
      return std::nullopt;
    }
    try {
      other.process->state.wait_for_same_entries(entries, Deadline::max(), {});
      return entries.last_sequence;
    } catch (const Error&) {
      return std::nullopt;
    }
  };
  if (advance_poll(machine, *publication, confirm)) {
    state.publish(publication->staged.state);
    published_sequence_ = std::max(published_sequence_, state.get()->get_position().sequence);
    publication.reset();
  }
}

// The counterpart of MajorityLog::renew_qualification().
void BarrierSimulation::advance_qualification(Machine& machine) {
  Process& process = *machine.process;
  std::optional<Qualification>& poll = process.qualification_poll;
  if (!poll || pick(20) == 0) {
    poll.reset();
    AppliedView view = get_view(machine);
    if (process.qualification.find_head(view)) {
      return;
    }
    if (defect_ == BarrierDefect::qualifies_during_change) {
      State state = *view.published;
      put_membership(state, {.members = get_membership(state).list_active_voters()});
      view.published = std::make_shared<State>(state);
    }
    const auto basis = StagedHeadQualification::find_basis(view, machine.name);
    if (basis && !machine.is_member_removed) {
      poll = {start_poll(machine, *view.staged), *basis};
      poll->head = get_member_head(machine);
    }
    return;
  }
  const auto propose = [&](Machine& other) {
    return other.is_member_removed ? std::nullopt : std::optional(get_member_head(other));
  };
  const bool skips_proposals = defect_ == BarrierDefect::qualifies_without_proposals;
  if (skips_proposals || defect_ == BarrierDefect::qualifies_by_own_member ||
      advance_poll(machine, *poll, propose)) {
    process.qualification.record_head(poll->basis, skips_proposals ? 0 : poll->head);
    poll.reset();
  }
}

// The counterpart of MajorityLog::try_poll_staged_heads() and get_staged_head().
void BarrierSimulation::advance_barrier(Machine& machine) {
  std::optional<Barrier>& barrier = machine.process->barrier;
  const auto get_answer = [&](const AppliedView& view, const StagedHead& head) {
    return defect_ == BarrierDefect::answers_published_position
               ? view.published->get_position().sequence
               : head.position.sequence;
  };
  if (!barrier || pick(20) == 0) {
    barrier.reset();
    const AppliedView view = get_view(machine);
    if (const std::optional<StagedHead> own = machine.process->qualification.find_head(view)) {
      barrier = {{.head = get_answer(view, *own)},
                 own->epoch,
                 published_sequence_,
                 own->position.sequence < published_sequence_};
      for (const Member& voter : get_membership(*view.staged).list_active_voters()) {
        barrier->unanswered_names.push_back(voter.name);
      }
      const size_t voter_count = barrier->unanswered_names.size();
      barrier->missing_answer_count =
          get_majority(voter_count - (defect_ == BarrierDefect::polls_minority ? 1 : 0)) - 1;
      std::erase(barrier->unanswered_names, machine.name);
    }
    return;
  }
  const auto ask = [&](Machine& other) -> std::optional<Sequence> {
    const AppliedView view = get_view(other);
    const std::optional<StagedHead> head = other.process->qualification.find_head(view);
    if (!head ||
        (head->epoch != barrier->epoch && defect_ != BarrierDefect::ignores_epoch_of_caller)) {
      return std::nullopt;
    }
    return get_answer(view, *head);
  };
  if (!advance_poll(machine, *barrier, ask)) {
    return;
  }
  if (barrier->head < barrier->required_sequence) {
    throw Violation("a barrier missed a published entry");
  }
  ++coverage_.barrier_count;
  coverage_.lagging_barrier_count += barrier->is_lagging ? 1 : 0;
  coverage_.later_epoch_barrier_count += barrier->epoch.change_count > 0 ? 1 : 0;
  barrier.reset();
}

}  // namespace weir::replication
