#pragma once

#include <list>
#include <string>

#include "net/request_body.h"
#include "util/outage.h"

namespace weir::server {

// What admission control knows about a request.
struct Requester {
  std::string identity;
  net::RequestBody* body = nullptr;               // Null for work that the node does by itself.
  const OutageHandler* outage_handler = nullptr;  // Likewise.
  Clock::time_point start_time = Clock::now();    // Of the sync that the request belongs to.
  // Whether a node has refused it before. `start_time` is then no later than that refusal.
  bool was_refused = false;

  bool is_received() const { return body == nullptr || body->is_received(); }
};

// The part of `limit` that one identity may hold. It is large, since a whole fleet of build agents
// may share one token.
constexpr uint64_t get_identity_share(uint64_t limit) {
  return limit - (limit / 4);
}

// Evicts the one of `holders` whose upload has stalled for longest, if that is two seconds or more.
// With `identity`, it considers only that identity's requests.
void evict_stalled_upload(const std::list<const Requester*>& holders, const std::string* identity);

}  // namespace weir::server
