// What a voter checks before it applies the rejoin rules, which assume that its disk is its own and
// that it knows who the other voters are.

#pragma once

#include "replication/peer/voter_client.h"

namespace weir::replication {

std::vector<Member> list_voters_except(const Membership& membership, const Member& self);

// Throws conflict if the etcd directory was written by a voter of another name.
void check_etcd_directory_owner(const ReplicaOptions& options);
// Names this voter as the owner, unless the directory has one. A failure is only logged.
void record_etcd_directory_owner(const ReplicaOptions& options);

// Throws conflict if `stored_membership` is that of a recovery which the membership file shows not
// to have been run for this voter. The other voters would take it for their successor.
void check_recovery_is_recorded(const ReplicaOptions& options, const Membership& stored_membership);

// For a voter that has no continuity marker, and knows of no other voter. Asks the voters in its
// membership file and its configuration, and passes a later membership to `peers`. Throws
// unavailable while one that may still be a member has not answered.
void ask_possible_voters(const ReplicaOptions& options, const State& state, VoterClient& peers,
                         const std::stop_token& stop_token);

// Returns a message for the operator if the membership file is damaged or shows a cluster of
// several voters, which a new one must not replace unnoticed. Otherwise the result is empty.
std::string find_founding_refusal(const ReplicaOptions& options);

// Renames the etcd directory, if there is one, to etcd.before-recovery, in place of an earlier one.
// The caller holds the directory's lock.
void archive_etcd_directory(const ReplicaOptions& options);

}  // namespace weir::replication
