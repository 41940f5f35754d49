// The nodes of the cluster. The voters listed here are always a superset of etcd's voting members:
// a voter is listed before etcd adds it, and until etcd has removed it.

#pragma once

#include "replication/state/state.h"

namespace weir::replication {

enum class Role : uint8_t { voter = 0, edge = 1 };

enum class MemberPhase : uint8_t {
  active = 0,
  joining = 1,  // A new voter that etcd has not promoted yet.
  leaving = 2,  // A voter that etcd is about to remove.
};

std::string_view to_string(Role role);
std::string_view to_string(MemberPhase phase);

struct Member {
  std::string name;
  Role role = Role::voter;
  std::string url;            // The node's base URL, with no trailing slash.
  std::string etcd_peer_url;  // Where other etcd members reach this one. Empty for an edge.
  MemberPhase phase = MemberPhase::active;

  bool operator==(const Member&) const = default;
  static auto get_fields(auto& self) {
    return std::tie(self.name, self.role, self.url, self.etcd_peer_url, self.phase);
  }
};

bool has_same_addresses(const Member& left, const Member& right);

struct Membership {
  uint64_t version = 0;         // Increases with each change. 0 until InitializeMembership.
  std::vector<Member> members;  // Sorted by name.

  // Returns nullptr if there is no such member.
  const Member* find_member(std::string_view name) const;
  // The voters in every phase.
  std::vector<Member> list_voters() const;
  // The active voters. Data is durable when a majority of them has synced it.
  std::vector<Member> list_active_voters() const;
  // The voters of which a majority confirms entries and heads (peer/majority_log.h).
  //
  // etcd may count a voter that is joining or leaving. Beside an even number of active voters, one
  // such voter does not raise the majority, so it is listed too. Each majority of this list shares
  // a voter with each majority of etcd's members, and with each majority of the voters before a
  // single one began to join or leave.
  std::vector<Member> list_confirming_voters() const;

  static auto get_fields(auto& self) { return std::tie(self.version, self.members); }
};

constexpr size_t get_majority(size_t voter_count) {
  return voter_count / 2 + 1;
}

Membership get_membership(const State& state);

// For commands and recovery: stores `membership` under the version after its own.
void put_membership(State& state, Membership membership);

// Records the founding voters. Does nothing if the membership has been initialized.
struct InitializeMembership {
  static constexpr std::string_view kName = "initialize_membership";

  std::vector<Member> voters;

  Empty apply(State& state) const;
  static auto get_fields(auto& self) { return std::tie(self.voters); }
};

// Lists a new node; a voter starts in phase joining. Adding an identical member again does nothing.
// Throws conflict if the name or a URL belongs to another member, or if `member` is a voter and
// another voter is still joining or leaving.
struct AddMember {
  static constexpr std::string_view kName = "add_member";
  static constexpr FormatLevel kFormatLevel = kFirstFormatLevel;

  Member member;

  Empty apply(State& state) const;
  static auto get_fields(auto& self) { return std::tie(self.member); }
};

// Unlists an edge, or moves a voter to phase leaving. Throws not_found, and conflict for the last
// active voter or while another voter is leaving.
struct RemoveMember {
  static constexpr std::string_view kName = "remove_member";
  static constexpr FormatLevel kFormatLevel = kFirstFormatLevel;

  std::string name;

  Empty apply(State& state) const;
  static auto get_fields(auto& self) { return std::tie(self.name); }
};

// Records that etcd has promoted a joining voter, or has removed a leaving one. Does nothing unless
// the voter is in `phase`.
struct CompleteMemberChange {
  static constexpr std::string_view kName = "complete_member_change";
  static constexpr FormatLevel kFormatLevel = kFirstFormatLevel;

  std::string name;
  MemberPhase phase = MemberPhase::joining;

  Empty apply(State& state) const;
  static auto get_fields(auto& self) { return std::tie(self.name, self.phase); }
};

// Records that a voter's etcd member has been removed, and is about to be replaced. It only counts
// as a voter change (peer/staged_heads.h).
struct RecordVoterReplacement : Empty {
  static constexpr std::string_view kName = "record_voter_replacement";
  static constexpr FormatLevel kFormatLevel = kVoterChangeFormatLevel;

  Empty apply(State& state) const;
};

}  // namespace weir::replication
