#include "replication/peer/staged_heads.h"

#include <algorithm>

#include "replication/model/members.h"

namespace weir::replication {
namespace {

VoterEpoch get_epoch(const State& state) {
  return {get_history_id(state), get_voter_changes(state).count};
}

}  // namespace

std::optional<StagedHeadQualification::Basis> StagedHeadQualification::find_basis(
    const AppliedView& view, std::string_view voter_name) {
  const std::vector<Member> voters = get_membership(*view.published).list_voters();
  const auto is_active = [](const Member& voter) { return voter.phase == MemberPhase::active; };
  if (get_format_level(*view.published) < kVoterChangeFormatLevel ||
      !std::ranges::all_of(voters, is_active) ||
      std::ranges::count(voters, voter_name, &Member::name) == 0) {
    return std::nullopt;
  }
  return Basis{get_epoch(*view.published), view.discard_count};
}

void StagedHeadQualification::record_head(const Basis& basis, Sequence head) {
  const std::scoped_lock lock(mutex_);
  basis_ = basis;
  head_ = head;
}

std::optional<StagedHead> StagedHeadQualification::find_head(const AppliedView& view) const {
  const Basis current{get_epoch(*view.staged), view.discard_count};
  const std::scoped_lock lock(mutex_);
  if (basis_ != current || view.published->get_position().sequence < head_) {
    return std::nullopt;
  }
  return StagedHead{current.epoch, view.staged->get_position()};
}

}  // namespace weir::replication
