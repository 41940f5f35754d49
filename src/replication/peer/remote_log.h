#pragma once

#include "replication/peer/latency_monitor.h"
#include "replication/peer/voter_poll.h"

namespace weir::replication {

// An edge's view of the log. All calls go to one voter. When any call to it fails, the others are
// cancelled and all move to the next voter, so the edge never keeps following a voter that its read
// barriers have found to be cut off. It also moves on if the entries up to a head arrive too
// slowly, or if the monitor finds the voter slow.
class RemoteLog final : public Log {
 public:
  // The arguments must outlive the log.
  RemoteLog(VoterClient& peers, const SlowVoterMonitor& monitor);

  // Always throws permission_denied: an edge forwards the request, and a voter authorises it.
  void append(ByteView entry, Deadline deadline, const std::stop_token& stop_token) override;
  LogPosition read_head(Deadline deadline, const std::stop_token& stop_token) override;
  // Asks every voter. The first that answers, if it does so promptly, replaces a selected voter
  // that reports no head, or whose entries have stopped arriving. Any other is kept, since a change
  // cancels the transfer of entries.
  LogPosition read_head_hedged(Deadline deadline, const std::stop_token& stop_token) override;
  bool can_hedge_reads() const override { return true; }
  void follow(const LogPosition& position, EntryVisitor visitor,
              const std::stop_token& stop_token) override;

 private:
  template <typename Call>
  typename Call::Response call_selected_voter(const Call& call, Deadline deadline,
                                              const std::stop_token& stop_token);

  // Does nothing if `selection` has already ended.
  void end_selection(uint64_t selection);
  // Cancels the calls to the selected voter, and releases `lock`, which holds `mutex_`.
  void advance_selection(uint64_t step_count, std::unique_lock<std::mutex>& lock);
  void select_voter(size_t voter_index, size_t voter_count);

  VoterClient& peers_;
  const SlowVoterMonitor& monitor_;
  std::mutex mutex_;
  std::condition_variable_any advanced_;
  Sequence followed_sequence_ = 0;  // Of the latest call to follow().
  // How long entries may take. It grows while they are late, in case the edge's own link is slow.
  Milliseconds lag_timeout_;
  // How long no byte of entries may arrive. It grows with each voter that is replaced for that, in
  // case a lost packet waits in a long queue.
  Milliseconds silence_timeout_;
  std::atomic<Clock::time_point> entry_progress_time_ = Clock::now();
  uint64_t selection_;                // Modulo the voter count, the index of the selected voter.
  std::stop_source selection_ended_;  // Stopped when `selection_` changes.
  // From when a hedged round may change the selection. The maximum once the voter has reported a
  // head, until it is asked again.
  Deadline replaceable_time_ = Deadline::min();
  VoterPoll hedge_poll_;
};

}  // namespace weir::replication
