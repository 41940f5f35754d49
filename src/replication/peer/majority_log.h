// A voter's view of the log: its own etcd member's, as far as a majority of the voters has the
// same.
//
// Raft orders the entries, but each member applies them to its database alone, and numbers them
// there. Damage, or a defect of etcd, can make one member omit or add entries with no gap. So:
//
//   1. An entry from the own member is only staged. It is published, and so served and
//      acknowledged, once a majority of the voters has staged the same entries at the same sequence
//      numbers.
//   2. A *proposed* head is the latest of those that a majority of the members has read, each by a
//      Raft proposal, after the call began.
//
// If at most a minority has diverged, each majority includes a right member. By rule 1 a published
// state is then on the right log, and by rule 2 a barrier misses no entry of it. A member that a
// majority contradicts is reported as damaged, and nothing that it returned has been published.
//
// A proposal waits for syncs. So a barrier uses a proposed head only if it gets no staged head
// (staged_heads.h), or if it is late.
//
// A voter confirms entries only after it has written a continuity marker that covers them. So a
// rollback of its files to before a published entry invalidates the marker (start_decision.h).

#pragma once

#include "replication/peer/voter_client.h"
#include "replication/peer/voter_poll.h"
#include "replication/rejoin/position_file.h"

namespace weir::replication {

// Thread-safe.
class MajorityLog final : public Log {
 public:
  struct Callbacks {
    // Writes a continuity marker for all that the member has applied. Throws if there is none.
    std::function<void()> update_marker;
    // Called while the member's log is damaged, or differs from that of a majority.
    std::function<void()> report_corruption;
    // Whether the member has lately answered. It must not block. A staged head is right without
    // that, but the voter could not apply a later entry, and writes would have unknown outcomes.
    std::function<bool()> is_member_responsive;
  };

  // The references must outlive the log. It publishes what is staged in `applied_state`.
  MajorityLog(std::string voter_name, Log& member_log, AppliedState& applied_state,
              VoterClient& peers, PositionFile& position_file, Callbacks callbacks);

  void append(ByteView entry, Deadline deadline, const std::stop_token& stop_token) override;
  LogPosition read_head(Deadline deadline, const std::stop_token& stop_token) override;
  LogPosition read_head_hedged(Deadline deadline, const std::stop_token& stop_token) override;
  bool can_hedge_reads() const override { return true; }
  // The caller must stage the entries, and not publish them.
  void follow(const LogPosition& position, EntryVisitor visitor,
              const std::stop_token& stop_token) override;

  // Answers a ReadMemberHeadCall.
  LogPosition read_member_head(Deadline deadline) const;
  // Answers a ReadStagedHeadCall.
  LogPosition get_staged_head(const ReadStagedHeadCall& call) const;
  // Answers a ConfirmEntriesCall.
  void confirm_entries(const EntryChecksums& entries, const std::stop_token& stop_token = {}) const;

  // The barriers' rounds that have succeeded with each kind of head.
  uint64_t get_staged_round_count() const { return staged_round_count_; }
  uint64_t get_proposed_round_count() const { return proposed_round_count_; }

 private:
  std::vector<Member> list_confirming_voters(const State& staged_state) const;
  std::optional<StagedHead> find_staged_head(const AppliedView& view) const;
  // Returns nullopt if this voter or too many others are not qualified, or at `deadline`.
  std::optional<LogPosition> try_poll_staged_heads(Deadline deadline,
                                                   const std::stop_token& stop_token);
  LogPosition poll_proposed_heads(VoterPoll& poll, Deadline deadline,
                                  const std::stop_token& stop_token);
  // Makes one attempt to qualify for staged heads, unless this voter is qualified.
  void renew_qualification(const std::stop_token& stop_token);
  // Waits for staged entries, and makes one attempt to publish them.
  void publish_staged_entries(const std::stop_token& stop_token);
  // Dismisses the position file's later history if enough of `voters` confirm that of the state
  // and its `head`.
  void confirm_history(std::vector<Member> voters, const LogPosition& head,
                       const std::stop_token& stop_token);
  // Finds a divergence that no staged entry shows, such as the omission of the latest entries.
  void compare_heads(const std::stop_token& stop_token);
  void report_divergence(size_t dissenting_count, size_t voter_count) const;

  const std::string voter_name_;
  Log& member_log_;
  AppliedState& applied_state_;
  VoterClient& peers_;
  PositionFile& position_file_;
  const Callbacks callbacks_;

  StagedHeadQualification qualification_;
  std::atomic<uint64_t> staged_round_count_ = 0;
  std::atomic<uint64_t> proposed_round_count_ = 0;

  std::mutex head_mutex_;  // Held for a whole round of the next two.
  VoterPoll staged_poll_;
  VoterPoll proposed_poll_;
  VoterPoll hedge_poll_;
  VoterPoll qualification_poll_;  // Used by `qualification_task_` only.
  VoterPoll confirmation_poll_;   // Used by `publication_thread_` only.
  PeriodicTask comparison_task_;
  PeriodicTask qualification_task_;
  std::jthread publication_thread_;
};

}  // namespace weir::replication
