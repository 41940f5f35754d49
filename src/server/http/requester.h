#pragma once

#include <list>
#include <string>

#include "net/exchange.h"
#include "util/outage.h"

namespace weir::server {

// What admission control knows about a request.
struct Requester {
  // The arguments must outlive the result.
  static Requester from_request(net::Request& request, const OutageHandler& outage_handler);

  std::string identity;
  net::RequestBody* body = nullptr;               // Null for work that the node does by itself.
  const OutageHandler* outage_handler = nullptr;  // Likewise.
  Clock::time_point start_time = Clock::now();    // Of the sync that the request belongs to.
  bool has_stated_age = false;                    // Whether its client gave `start_time`.
  bool is_small_transfer = false;                 // As stated by its client.

  bool is_received() const { return body == nullptr || body->is_received(); }
  // Whether its upload has stalled for two seconds or more, so that it may be evicted.
  bool is_upload_stalled() const;
};

// The agents of one machine begin their syncs together. In the order of their starts they would get
// their bytes together too, and then wait for the machine's cores. So a large transfer is queued as
// if its sync had begun later, by the returned duration. It is pseudo-random and equal on all
// nodes. `start_us` is the value of net::kSyncStartHeader.
Clock::duration compute_large_transfer_delay(uint64_t start_us);

// The part of `limit` that one identity may hold. It is large, since a whole fleet of build agents
// may share one token.
constexpr uint64_t get_identity_share(uint64_t limit) {
  return limit - (limit / 4);
}

// Evicts the one of `holders` whose upload has stalled for longest, if any has.
// With `identity`, it considers only that identity's requests. Returns whether it has evicted one.
bool evict_stalled_upload(const std::list<const Requester*>& holders, const std::string* identity);

}  // namespace weir::server
