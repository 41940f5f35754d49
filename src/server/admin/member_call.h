// The calls between nodes that a change of the membership makes.

#pragma once

#include "replication/peer/messages.h"
#include "server/admin/member_routes.h"

namespace weir::server {

inline constexpr Milliseconds kMemberPollInterval{200};
inline constexpr std::chrono::seconds kMemberCallTimeout{5};

template <typename Value>
void send_member_value(net::Response& response, const Value& value) {
  response.send(net::kBinaryContentType,
                replication::wrap_in_envelope(replication::serialize(value)));
}

template <typename Value>
Value call_member(const MemberRouteParts& parts, const Peer& peer, std::string_view path,
                  ByteView body = {}) {
  net::ClientRequest request = parts.peers.make_request(peer, "POST", path);
  request.body = body;
  request.deadline = get_deadline_after(kMemberCallTimeout);
  const Bytes response = parts.peers.send(peer, request).body;
  return replication::deserialize<Value>(replication::unwrap_envelope(response, "peer response"));
}

}  // namespace weir::server
