// Changes of the membership. Each returns when it is complete, and throws once the client of
// `response` has left.

#pragma once

#include "server/admin/member_routes.h"

namespace weir::server {

// For a voter, it waits until that holds every segment.
void add_member(const MemberRouteParts& parts, const net::Response& response,
                const replication::Member& member);

// With `waits_for_data`, a majority of the remaining voters must hold every segment first.
void remove_member(const MemberRouteParts& parts, const net::Response& response,
                   const std::string& name, bool waits_for_data, bool may_shorten_retention);

}  // namespace weir::server
