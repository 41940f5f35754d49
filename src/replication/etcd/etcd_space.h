// Keeps etcd's database below its quota with no operator: the leader trims the log, and each voter
// defragments its own member and clears a NOSPACE alarm that an earlier release has raised.

#pragma once

#include "replication/etcd/etcd_client.h"

namespace weir::replication {

// Whether the log is so large that all of it should be trimmed, whatever its number of entries.
bool is_log_too_large(const EtcdStatus& status, uint64_t quota_bytes);

// Whether the database is so small that no step has anything to do until it grows.
bool is_database_small(const EtcdStatus& status, uint64_t quota_bytes);

// One step for this voter's member. Call it periodically, with or without a quorum.
// Returns the status after it. The caller keeps `next_defragmentation_time` between the steps.
EtcdStatus reclaim_etcd_space(EtcdClient& etcd, const ReplicaOptions& options,
                              Deadline& next_defragmentation_time,
                              const std::stop_token& stop_token);

}  // namespace weir::replication
