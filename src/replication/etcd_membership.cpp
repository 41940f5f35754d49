#include "replication/etcd_membership.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "util/retry.h"
#include "util/text.h"

namespace weir::replication {
namespace {

// From the addition of a learner until its voter reports that it runs.
constexpr Milliseconds kLearnerStartTimeout{1'500};
constexpr Milliseconds kReplacementRecordTimeout{4'000};

const EtcdMember* find_etcd_member(const std::vector<EtcdMember>& members, const Member& voter) {
  const auto member = std::ranges::find(members, voter.etcd_peer_url, &EtcdMember::peer_url);
  return member == members.end() ? nullptr : &*member;
}

bool are_all_voters_active(const Membership& membership, const std::vector<EtcdMember>& members) {
  return std::ranges::all_of(membership.list_voters(), [&](const Member& voter) {
    const EtcdMember* member = find_etcd_member(members, voter);
    return voter.phase == MemberPhase::active && member != nullptr && !member->is_learner;
  });
}

// Returns the ids of the other voting members that are part of the quorum now.
std::vector<uint64_t> list_healthy_peer_ids(VoterClient& peers,
                                            const std::vector<EtcdMember>& members,
                                            const Member& excluded_voter,
                                            const std::stop_token& stop_token) {
  const std::vector<Member> voters = peers.get_membership().list_voters();
  const std::vector<std::optional<VoterStatus>> statuses = peers.read_statuses(voters, stop_token);
  std::vector<uint64_t> ids;
  for (size_t index = 0; index < voters.size(); ++index) {
    const EtcdMember* member = find_etcd_member(members, voters[index]);
    if (member != nullptr && !member->is_learner && voters[index].name != excluded_voter.name &&
        statuses[index] && statuses[index]->report.has_quorum) {
      ids.push_back(member->id);
    }
  }
  return ids;
}

void remove_leaving_member(EtcdClient& etcd, VoterClient& peers,
                           const std::vector<EtcdMember>& members, const Member& voter,
                           bool is_self, const std::stop_token& stop_token) {
  const EtcdMember& member = *find_etcd_member(members, voter);
  const size_t voting_count = std::ranges::count_if(
      members, [&](const EtcdMember& other) { return !other.is_learner && other.id != member.id; });
  // A voter that rejoins as a learner has no vote in etcd, but MajorityLog still counts it.
  const size_t remaining_count =
      std::max(voting_count, peers.get_membership().list_active_voters().size());
  const std::vector<uint64_t> healthy_ids =
      list_healthy_peer_ids(peers, members, voter, stop_token);
  if (healthy_ids.size() < get_majority(remaining_count)) {
    throw Error(ErrorCode::unavailable,
                "not removing voter {} yet: only {} of the other {} voters are healthy", voter.name,
                healthy_ids.size(), remaining_count);
  }
  if (is_self) {
    etcd.transfer_leadership(healthy_ids.front());  // Avoids an election; the new leader goes on.
  } else {
    etcd.remove_member(member.id);
    spdlog::info("removed the etcd member of voter {}", voter.name);
  }
}

void try_promote_learner(EtcdClient& etcd, const EtcdMember& learner, const Member& voter) {
  try {
    etcd.promote_member(learner.id);
    spdlog::info("promoted the etcd member of voter {}", voter.name);
  } catch (const Error& error) {
    spdlog::debug("voter {} is still a learner: {}", voter.name, error.what());
  }
}

// etcd allows one learner at a time. A learner has no vote, and its voter asks for another
// replacement when it returns.
void remove_stopped_learner(EtcdClient& etcd, VoterClient& peers, const EtcdMember& learner) {
  std::vector<Member> voters = peers.get_membership().list_voters();
  std::erase_if(voters,
                [&](const Member& voter) { return voter.etcd_peer_url != learner.peer_url; });
  const auto is_running = [&] {
    return std::ranges::any_of(peers.read_statuses(voters, {}), [](const auto& status) {
      return status && status->report.rejoin_state != RejoinState::waiting;
    });
  };
  const auto is_still_learner = [&](const EtcdMember& member) {
    return member.id == learner.id && member.is_learner;
  };
  if (poll_until(is_running, kLearnerStartTimeout, kRetryDelay) ||
      std::ranges::none_of(etcd.list_members(), is_still_learner)) {
    throw Error(ErrorCode::conflict, "the voter at {} must catch up first", learner.peer_url);
  }
  spdlog::info("removing the learner at {}, which does not run", learner.peer_url);
  etcd.remove_member(learner.id);
}

}  // namespace

std::vector<EtcdMember> replace_etcd_member(EtcdClient& etcd, VoterClient& peers, Replica& replica,
                                            const Member& voter) {
  const Membership membership = peers.get_membership();
  const Member* listed = membership.find_member(voter.name);
  if (listed == nullptr || listed->etcd_peer_url != voter.etcd_peer_url ||
      listed->phase == MemberPhase::leaving) {
    throw Error(ErrorCode::not_found,
                "the cluster has no voter {} with etcd peer URL {}; see `weir admin member add`",
                quote_text(voter.name), quote_text(voter.etcd_peer_url));
  }
  const std::vector<EtcdMember> members = etcd.list_current_members({});
  for (const EtcdMember& member : members) {
    if (member.is_learner && member.peer_url != voter.etcd_peer_url) {
      remove_stopped_learner(etcd, peers, member);
    }
  }
  if (const EtcdMember* member = find_etcd_member(members, voter)) {
    etcd.remove_member(member->id);
  }
  // The level is read after the removal, so that the old member has qualified for no epoch without
  // this change (peer/staged_heads.h).
  if (get_format_level(*replica.read_current_state(kReplacementRecordTimeout)) >=
      RecordVoterReplacement::kFormatLevel) {
    replica.submit(RecordVoterReplacement{}, kReplacementRecordTimeout);
  }
  spdlog::info("adding voter {} to etcd as a learner", voter.name);
  return etcd.add_learner(voter.etcd_peer_url);
}

void transfer_leadership(EtcdClient& etcd, const std::vector<Member>& candidates) {
  const std::vector<EtcdMember> members = etcd.list_members();
  for (const Member& voter : candidates) {
    const EtcdMember* member = find_etcd_member(members, voter);
    if (member != nullptr && !member->is_learner) {
      spdlog::info("handing the leadership over to voter {}", voter.name);
      etcd.transfer_leadership(member->id);
      return;
    }
  }
}

bool is_reconciliation_stalled(EtcdClient& etcd, VoterClient& peers,
                               const std::stop_token& stop_token) {
  const Membership membership = peers.get_membership();
  const std::vector<EtcdMember> members = etcd.list_members();
  if (are_all_voters_active(membership, members)) {
    return false;
  }
  const uint64_t leader_id = etcd.read_status(stop_token).leader_id;
  return std::ranges::any_of(membership.list_voters(), [&](const Member& voter) {
    const EtcdMember* member = find_etcd_member(members, voter);
    return member != nullptr && member->id == leader_id &&
           !peers.read_statuses({voter}, stop_token).front();
  });
}

bool reconcile_etcd_members(EtcdClient& etcd, VoterClient& peers, Replica& replica,
                            const std::stop_token& stop_token) {
  if (are_all_voters_active(get_membership(*replica.get_state()), etcd.list_members())) {
    return true;
  }
  const Membership membership = get_membership(*replica.read_current_state());
  const std::vector<EtcdMember> members = etcd.list_current_members(stop_token);
  // A removal throws while it waits for a promotion, so it comes last.
  std::vector<Member> voters = membership.list_voters();
  std::ranges::stable_partition(
      voters, [](const Member& voter) { return voter.phase != MemberPhase::leaving; });
  for (const Member& voter : voters) {
    const EtcdMember* member = find_etcd_member(members, voter);
    const bool is_leaving = voter.phase == MemberPhase::leaving;
    if (member == nullptr) {
      if (is_leaving) {
        replica.submit(CompleteMemberChange{voter.name, voter.phase});
      }
    } else if (is_leaving) {
      const bool is_self = voter.name == replica.get_options().self.name;
      remove_leaving_member(etcd, peers, members, voter, is_self, stop_token);
    } else if (member->is_learner) {
      try_promote_learner(etcd, *member, voter);
    } else if (voter.phase == MemberPhase::joining) {
      replica.submit(CompleteMemberChange{voter.name, voter.phase});
    }
  }
  return false;
}

}  // namespace weir::replication
