#pragma once

#include "replication/replicated_log.h"
#include "replication/state/state_machine.h"
#include "server/simulation/scheduler.h"

namespace weir::server::simulation {

// The committed log, which never forgets: the simulations of tests/unit/replication cover that. It
// applies commands with the real state machine.
class SharedLog {
 public:
  const replication::StatePtr& get_head() const { return states_.back(); }
  const replication::StatePtr& get_state(replication::Sequence sequence) const {
    return states_.at(sequence);
  }

  replication::Outcome append(ByteView encoded_command);
  template <replication::Command Type>
  void append(const Type& command) {
    append(encode_command(command)).get_result();
  }

  // Abandons the entries after `sequence`, as a recovery does. No process may be running.
  void recover(replication::Sequence sequence);

  bool has_quorum = true;
  uint64_t timeout_percent = 0;
  // Commands whose submitters have given up. They may be appended at any time.
  std::vector<Bytes> delayed_commands;
  // Called with the previous state after each entry.
  std::function<void(const replication::State&)> on_append;

 private:
  std::vector<replication::StatePtr> states_ = {std::make_shared<replication::State>()};
};

// One process's view of the log. Each call that would wait for other nodes pauses before and after.
class SimulatedLog final : public replication::ReplicatedLog {
 public:
  SimulatedLog(Scheduler& scheduler, SharedLog& shared, replication::ReplicaOptions options,
               replication::Sequence sequence)
      : scheduler_(scheduler), shared_(shared), options_(std::move(options)), sequence_(sequence) {}

  // Makes every call that waits throw unavailable.
  void kill() { is_alive_ = false; }
  // Scheduler's methods. They then throw unavailable if the process has been killed.
  void pause() const;
  void poll() const;
  // Applies up to `entry_count` more entries.
  void follow(uint64_t entry_count) const;

  replication::StatePtr get_state() const override { return shared_.get_state(sequence_); }
  Bytes submit_encoded(ByteView encoded_command, Milliseconds timeout) override;
  replication::Membership get_membership() const override;
  const replication::ReplicaOptions& get_options() const override { return options_; }

 private:
  replication::StatePtr pass_read_barrier(Milliseconds timeout) override;
  replication::StatePtr wait_for_sequence(replication::Sequence sequence, Deadline deadline,
                                          const std::stop_token& stop_token) const override;
  void check_alive() const;
  void check_quorum() const;

  Scheduler& scheduler_;
  SharedLog& shared_;
  const replication::ReplicaOptions options_;
  mutable std::atomic<replication::Sequence> sequence_;
  bool is_alive_ = true;
};

}  // namespace weir::server::simulation
