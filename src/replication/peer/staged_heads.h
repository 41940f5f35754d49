// A read barrier that needs no sync: the latest staged position of a majority of the voters.
// No I/O and no clock. MajorityLog sends the calls.
//
// A barrier must cover every entry that was published, on any node, before it began. An entry is
// published only after a majority of the voters has staged it (majority_log.h), and two majorities
// share a voter. That suffices if the shared voter has forgotten nothing, and both majorities are
// of the same voters. So:
//
//   1. An *epoch* is the part of one history between two voter changes (state/state.h). The rules
//      apply only from kVoterChangeFormatLevel on, and in an epoch whose voters are all active.
//   2. A voter *qualifies* for the epoch of its published state by reading a head through Raft
//      proposals, from its own member and a majority (rule 2 of majority_log.h), and by publishing
//      that head. The qualification ends with its process, when it discards staged entries, and
//      when it stages a voter change.
//   3. A barrier's head is the latest staged position of a majority of the epoch's voters, the
//      reader included. Each answers after the barrier began, while it is qualified for that epoch.
//
// Safety argument. Let E be the reader's epoch, and let entry n be published before the barrier.
// If n precedes E, the reader has published it. Otherwise there are two cases.
//
// No node had published the change that ends E. Then a majority of E's voters had staged n, and one
// of them answers. If it staged n after its qualification began, its staged position has not gone
// back since. If it did so earlier, or in an earlier process, n was committed before the proposals,
// and the head that it has published covers n.
//
// Some node had published that change. Take the first. The state machine refuses a change whose
// submitter had not published the previous one, so that node had staged no second change, and its
// quorum was that of a membership that differs from E's by one joining or leaving voter at most.
// Each such quorum shares a voter with each majority of E (Membership::list_confirming_voters()).
// As above, that voter has staged the change or has lost its qualification, and does not answer.
// So no majority answers, and the reader falls back to proposals.
//
// A voter is known by its name, and a replaced machine may still run. So the replacement of an etcd
// member logs a voter change between the removal of the old member and the start of the new one.
// The old machine cannot qualify for a later epoch, since its member can make no proposal.
//
// Nothing here depends on a clock, on who leads, or on etcd's read index. A member whose log has
// diverged can only make a head too late, which delays the barrier. A program before release 0.6.0
// cannot apply the entry that raises the format level, so it confirms no entry of any such epoch.

#pragma once

#include <mutex>

#include "replication/log/applied_state.h"
#include "replication/model/history.h"

namespace weir::replication {

struct VoterEpoch {
  HistoryId history_id;
  uint64_t change_count = 0;

  bool operator==(const VoterEpoch&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.history_id, self.change_count); }
};

// What a qualified voter contributes to a barrier.
struct StagedHead {
  VoterEpoch epoch;
  LogPosition position;
};

// The qualification of one voter's process. Thread-safe.
class StagedHeadQualification {
 public:
  // What must not change from before the proposals until the voter answers.
  struct Basis {
    VoterEpoch epoch;
    uint64_t discard_count = 0;

    bool operator==(const Basis&) const = default;
  };

  // Returns nullopt if rule 1 excludes the published state, or if that does not list the voter.
  static std::optional<Basis> find_basis(const AppliedView& view, std::string_view voter_name);

  // `head` comes from proposals that began after find_basis() returned `basis`.
  void record_head(const Basis& basis, Sequence head);

  // Returns nullopt unless the voter is qualified. The voters of the epoch are then those of
  // `view.staged`.
  std::optional<StagedHead> find_head(const AppliedView& view) const;

 private:
  mutable std::mutex mutex_;  // Guards the fields below.
  std::optional<Basis> basis_;
  Sequence head_ = 0;
};

}  // namespace weir::replication
