#include "server/simulation/simulated_log.h"

#include "replication/model/history.h"

namespace weir::server::simulation {

using replication::StatePtr;

constexpr int kPauseCountBeforeSubmit = 4;

replication::Outcome SharedLog::append(ByteView encoded_command) {
  const StatePtr previous = get_head();
  auto state = std::make_shared<replication::State>(*previous);
  const replication::RequestId id{state->get_position().sequence, states_.size()};
  apply_entry(*state, encode_entry(id.nonce, split_request(id, encoded_command)));
  states_.push_back(state);
  if (on_append) {
    on_append(*previous);
  }
  return find_outcome(*state, id).value();
}

void SharedLog::recover(replication::Sequence sequence) {
  auto state = std::make_shared<replication::State>(*get_state(sequence));
  begin_history(*state);
  state->set_position({states_.size()});  // A sequence is an index of `states_`.
  states_.push_back(state);
  delayed_commands.clear();
}

void SimulatedLog::pause() const {
  scheduler_.pause();
  check_alive();
}

void SimulatedLog::poll() const {
  scheduler_.poll();
  check_alive();
}

void SimulatedLog::check_alive() const {
  if (!is_alive_) {
    throw Error(ErrorCode::unavailable, "the process of {} has been killed", options_.self.name);
  }
}

void SimulatedLog::follow(uint64_t entry_count) const {
  // The threads of one parallel download may all get here.
  const replication::Sequence sequence = sequence_;
  sequence_ =
      sequence + std::min(entry_count, shared_.get_head()->get_position().sequence - sequence);
}

Bytes SimulatedLog::submit_encoded(ByteView encoded_command, Milliseconds /*timeout*/) {
  // What a command relies on can change only before this point, so it is worth more pauses.
  for (int count = 0; count < kPauseCountBeforeSubmit; ++count) {
    pause();
  }
  check_quorum();
  if (scheduler_.is_drawn(shared_.timeout_percent)) {
    shared_.delayed_commands.emplace_back(encoded_command);
    throw Error(ErrorCode::unavailable, "the command may or may not take effect");
  }
  const replication::Outcome outcome = shared_.append(encoded_command);
  follow(UINT64_MAX);
  pause();
  return outcome.get_result();
}

replication::Membership SimulatedLog::get_membership() const {
  return replication::get_membership(*shared_.get_head());
}

StatePtr SimulatedLog::pass_read_barrier(Milliseconds /*timeout*/) {
  pause();
  check_quorum();
  follow(UINT64_MAX);
  StatePtr state = get_state();
  pause();
  return state;
}

StatePtr SimulatedLog::wait_for_sequence(replication::Sequence /*sequence*/, Deadline /*deadline*/,
                                         const std::stop_token& /*stop_token*/) const {
  poll();
  follow(UINT64_MAX);
  return get_state();
}

void SimulatedLog::check_quorum() const {
  if (!shared_.has_quorum) {
    throw Error(ErrorCode::unavailable, "there is no quorum");
  }
}

}  // namespace weir::server::simulation
