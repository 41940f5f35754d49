// The preconditions of adding and removing a member.

#pragma once

#include "server/admin/member_routes.h"

namespace weir::server {

inline constexpr std::string_view kMemberHistoryPath = "/peer/v1/member-history";

// Throws conflict unless `required_count` of `voters` can read the segments that voters evict.
void check_bucket_access(const MemberRouteParts& parts,
                         const std::vector<replication::Member>& voters, size_t required_count);

// Throws unavailable unless a majority of `voters` is in the quorum. Without that, etcd would not
// remove a leaving voter, and no push would get enough receipts meanwhile.
void check_remaining_majority(const MemberRouteParts& parts,
                              const std::vector<replication::Member>& voters);

// Throws conflict if the unlisted `node` would not leave its own data for this cluster's. A former
// voter has the state of an earlier history, and no etcd log.
void check_not_in_other_cluster(const MemberRouteParts& parts, const replication::Member& node);

// Throws conflict if the cluster's retention period would fall without voter `name`.
void check_retention_is_kept(const MemberRouteParts& parts, const std::string& name);

// Serves kMemberHistoryPath.
void send_member_history(const MemberRouteParts& parts, net::Request& request,
                         net::Response& response);

}  // namespace weir::server
