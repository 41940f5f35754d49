// What the code that stores segments needs from the replicated state. Replica implements it for a
// running node, and the simulator in tests/unit/server/simulation for a simulated one.

#pragma once

#include <mutex>

#include "platform/random.h"
#include "replication/options/replica_options.h"
#include "replication/state/command.h"

namespace weir::replication {

// Long enough for an election or a rejoin, short enough to try another node afterwards.
inline constexpr std::chrono::seconds kDefaultTimeout{10};

// The replicas abort a sweep that stays open for longer, since it blocks the repository's pushes.
inline constexpr std::chrono::seconds kMaxSweepDuration{8};

// Enough for about a million ref updates.
inline constexpr uint64_t kMaxCommandBytes = 128 * kMebibyte;

// Thread-safe.
class ReplicatedLog {
 public:
  virtual ~ReplicatedLog() = default;

  // The latest state applied here. It may be stale by any amount, and after a restart it may be
  // older than a state that this node returned before. It never blocks.
  virtual StatePtr get_state() const = 0;

  // A linearizable read: the result includes every command that was acknowledged, and every state
  // that was read, on any node before the call. Concurrent calls share one round trip.
  // Throws unavailable if freshness cannot be proved within `timeout`.
  StatePtr read_current_state(Milliseconds timeout = kDefaultTimeout);

  // While `error` is set, read_current_state() throws it at once, and only probe_quorum() waits.
  void set_offline_error(std::optional<Error> error);
  std::optional<Error> find_offline_error() const;
  StatePtr probe_quorum(Milliseconds timeout) { return pass_read_barrier(timeout); }

  // Returns as soon as the state is past `sequence`, or the unchanged state at `deadline` or upon a
  // stop request. Changes are coalesced: compare the version fields of RepositoryRecord to see what
  // moved.
  StatePtr wait_for_change(Sequence sequence, Deadline deadline,
                           const std::stop_token& stop_token = {}) const {
    return wait_for_sequence(sequence + 1, deadline, stop_token);
  }

  // Appends `command` to the log and returns its result once this node has applied it. By then it
  // is synced on a majority of voters, and get_state() includes it. It takes effect at most once.
  //
  // An Error thrown by Type::apply() is rethrown, and nothing has changed. After `unavailable` the
  // command may or may not take effect. Throws limit_exceeded past kMaxCommandBytes, and conflict
  // if the cluster is below the command's format level.
  template <Command Type>
  CommandResult<Type> submit(const Type& command, Milliseconds timeout = kDefaultTimeout) {
    require_format_level(get_required_format_level<Type>(), Type::kName);
    return deserialize<CommandResult<Type>>(submit_encoded(encode_command(command), timeout));
  }

  // Whether the cluster has reached `level`, as far as this node has applied. It never blocks.
  bool has_format_level(FormatLevel level) const;
  // Throws conflict, naming `operation`, unless the cluster has reached `level`.
  void require_format_level(FormatLevel level, std::string_view operation);

  // The cluster's retention period, which is the longest of the voters' settings.
  Milliseconds get_retention() const;

  // The newest membership that this node has applied or been told, or else the configured voters.
  virtual Membership get_membership() const = 0;

  virtual const ReplicaOptions& get_options() const = 0;
  // Random, so it differs after a restart.
  const Bytes& get_instance_id() const { return instance_id_; }

 private:
  virtual Bytes submit_encoded(ByteView encoded_command, Milliseconds timeout) = 0;
  virtual StatePtr pass_read_barrier(Milliseconds timeout) = 0;
  virtual StatePtr wait_for_sequence(Sequence sequence, Deadline deadline,
                                     const std::stop_token& stop_token) const = 0;

  static constexpr size_t kInstanceIdBytes = 8;

  const Bytes instance_id_ = generate_random_bytes(kInstanceIdBytes);
  mutable std::mutex offline_mutex_;  // Guards `offline_error_`.
  std::optional<Error> offline_error_;
};

}  // namespace weir::replication
