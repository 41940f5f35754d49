// Keeps etcd's members in line with the replicated membership. Every step can be repeated.

#pragma once

#include "replication/etcd/etcd_client.h"
#include "replication/peer/voter_client.h"
#include "replication/replica.h"

namespace weir::replication {

// Removes the etcd member at the peer URL of `voter`, if there is one, and adds a learner there.
// Returns all members. Throws not_found unless the current membership lists `voter`, and conflict
// while another learner is catching up. A learner that does not run is removed.
std::vector<EtcdMember> replace_etcd_member(EtcdClient& etcd, VoterClient& peers, Replica& replica,
                                            const Member& voter);

// On the leader: hands over to the first of `candidates` that votes, if there is one.
void transfer_leadership(EtcdClient& etcd, const std::vector<Member>& candidates);

// Whether reconcile_etcd_members() has work, and the node of the leading member does not answer.
bool is_reconciliation_stalled(EtcdClient& etcd, VoterClient& peers,
                               const std::stop_token& stop_token);

// On the leader, or on an active voter: promotes a learner that has caught up, removes a leaving
// voter, and records in the membership that either is done. Returns whether there was nothing to
// do.
bool reconcile_etcd_members(EtcdClient& etcd, VoterClient& peers, Replica& replica,
                            const std::stop_token& stop_token);

}  // namespace weir::replication
