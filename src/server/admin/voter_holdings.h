// Whether a voter holds the segments that a change of the membership relies on.

#pragma once

#include "server/admin/member_routes.h"

namespace weir::server {

inline constexpr std::string_view kHoldingsPath = "/peer/v1/holdings";
// Of kHoldingsPath. A release before 0.5.0 ignores it.
inline constexpr const char* kLeavingParameter = "leaving";

// Returns the body of a request to kHoldingsPath, for every segment that is committed now.
Bytes encode_holdings_request(const MemberRouteParts& parts);

// Whether this voter has a synced file of all of `segment`, and each entry that is damaged in it is
// damaged on voter `leaving_name` too. That voter's removal then loses nothing. Throws if either
// copy cannot be read.
bool holds_entries_of_voter(const MemberRouteParts& parts, const Repository& repository,
                            const storage::Segment& segment, const std::string& leaving_name);

// Answers whether this voter is current and has every segment of the prefixes in the request.
void send_holdings(const MemberRouteParts& parts, net::Request& request, net::Response& response);

}  // namespace weir::server
