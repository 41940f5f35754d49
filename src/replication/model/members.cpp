#include "replication/model/members.h"

#include <algorithm>

#include "util/text.h"

namespace weir::replication {
namespace {

constexpr Table<Membership> kMembership{TableId::membership};
constexpr FormatLevel kRemovalCancellationFormatLevel = 4;

[[noreturn]] void throw_change_in_progress(const Member& member) {
  throw Error(ErrorCode::conflict, "voter {} is still {}; change one voter at a time",
              quote_text(member.name), to_string(member.phase));
}

void check_no_collision(const Member& added, const Member& other) {
  if (added.url == other.url ||
      (added.role == Role::voter && added.etcd_peer_url == other.etcd_peer_url)) {
    throw Error(ErrorCode::conflict, "member {} already uses an address of {}",
                quote_text(other.name), quote_text(added.name));
  }
  if (added.role == Role::voter && other.phase != MemberPhase::active) {
    throw_change_in_progress(other);
  }
}

void change_membership(State& state, Membership membership) {
  const std::vector<Member> previous_voters = get_membership(state).list_voters();
  put_membership(state, std::move(membership));
  if (get_membership(state).list_voters() != previous_voters) {
    record_voter_change(state);
  }
}

}  // namespace

std::string_view to_string(Role role) {
  return role == Role::voter ? "voter" : "edge";
}

std::string_view to_string(MemberPhase phase) {
  if (phase == MemberPhase::active) {
    return "active";
  }
  return phase == MemberPhase::joining ? "joining" : "leaving";
}

bool has_same_addresses(const Member& left, const Member& right) {
  return left.url == right.url && left.etcd_peer_url == right.etcd_peer_url;
}

const Member* Membership::find_member(std::string_view name) const {
  const auto member = std::ranges::find(members, name, &Member::name);
  return member == members.end() ? nullptr : &*member;
}

std::vector<Member> Membership::list_voters() const {
  std::vector<Member> voters = members;
  std::erase_if(voters, [](const Member& member) { return member.role != Role::voter; });
  return voters;
}

std::vector<Member> Membership::list_active_voters() const {
  std::vector<Member> voters = list_voters();
  std::erase_if(voters, [](const Member& voter) { return voter.phase != MemberPhase::active; });
  return voters;
}

std::vector<Member> Membership::list_confirming_voters() const {
  std::vector<Member> voters = list_active_voters();
  for (const MemberPhase phase : {MemberPhase::leaving, MemberPhase::joining}) {
    const auto voter = std::ranges::find(members, phase, &Member::phase);
    if (voter != members.end() && voters.size() % 2 == 0) {
      voters.push_back(*voter);
    }
  }
  return voters;
}

Membership get_membership(const State& state) {
  return state.find(kMembership.make_key()).value_or(Membership{});
}

void put_membership(State& state, Membership membership) {
  ++membership.version;
  std::ranges::sort(membership.members, {}, &Member::name);
  state.put(kMembership.make_key(), membership);
}

Empty InitializeMembership::apply(State& state) const {
  if (get_membership(state).version == 0) {
    put_membership(state, {.members = voters});
  }
  return {};
}

Empty AddMember::apply(State& state) const {
  Membership membership = get_membership(state);
  if (membership.version == 0) {
    throw Error(ErrorCode::unavailable, "the cluster has not recorded its founding voters yet");
  }
  if (const Member* existing = membership.find_member(member.name)) {
    const bool is_identical =
        existing->role == member.role && has_same_addresses(*existing, member);
    if (is_identical && existing->phase != MemberPhase::leaving) {
      return {};
    }
    // This ends a removal that cannot complete, because another voter has failed meanwhile.
    if (is_identical && get_format_level(state) >= kRemovalCancellationFormatLevel) {
      std::ranges::find(membership.members, member.name, &Member::name)->phase =
          MemberPhase::joining;
      change_membership(state, std::move(membership));
      return {};
    }
    throw Error(ErrorCode::conflict, "the name {} belongs to the {} {} at {}",
                quote_text(member.name), to_string(existing->phase), to_string(existing->role),
                existing->url);
  }
  for (const Member& other : membership.members) {
    check_no_collision(member, other);
  }
  membership.members.push_back(member);
  membership.members.back().phase =
      member.role == Role::voter ? MemberPhase::joining : MemberPhase::active;
  change_membership(state, std::move(membership));
  return {};
}

Empty RemoveMember::apply(State& state) const {
  Membership membership = get_membership(state);
  const auto member = std::ranges::find(membership.members, name, &Member::name);
  if (member == membership.members.end()) {
    throw Error(ErrorCode::not_found, "the cluster has no member {}", quote_text(name));
  }
  if (member->role == Role::edge) {
    membership.members.erase(member);
    change_membership(state, std::move(membership));
    return {};
  }
  for (const Member& other : membership.members) {
    if (other.phase == MemberPhase::leaving && other.name != name) {
      throw_change_in_progress(other);
    }
  }
  member->phase = MemberPhase::leaving;
  if (membership.list_active_voters().empty()) {
    throw Error(ErrorCode::conflict, "{} is the last active voter", quote_text(name));
  }
  change_membership(state, std::move(membership));
  return {};
}

Empty CompleteMemberChange::apply(State& state) const {
  Membership membership = get_membership(state);
  const auto member = std::ranges::find(membership.members, name, &Member::name);
  if (member == membership.members.end() || member->phase != phase) {
    return {};
  }
  if (phase == MemberPhase::leaving) {
    membership.members.erase(member);
  } else {
    member->phase = MemberPhase::active;
  }
  change_membership(state, std::move(membership));
  return {};
}

Empty RecordVoterReplacement::apply(State& state) const {
  record_voter_change(state);
  return {};
}

}  // namespace weir::replication
