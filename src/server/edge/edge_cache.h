#pragma once

#include "server/edge/disk_cache.h"
#include "server/http/router.h"
#include "server/metrics/metrics.h"
#include "server/peer/peer_client.h"
#include "util/single_flight.h"

namespace weir::server {

// An edge's cache of immutable resources of the voters, which are blocks of segments.
// A resource is named by its `target`: the path and query of a GET route under /peer/v1/.
//
// A miss goes to the edge that ranks highest for the target, and only that edge asks a voter, so
// the voters send each resource once however many edges there are. Concurrent misses share one
// fill. Thread-safe.
class EdgeCache {
 public:
  using ValuePointer = std::shared_ptr<const Bytes>;

  // `peers` must outlive the cache.
  EdgeCache(const Path& directory, uint64_t capacity_bytes, PeerClient& peers, Metrics& metrics);

  // Returns the body of the resource. Throws unavailable if no node supplies it, for any reason.
  ValuePointer get_value(const std::string& target);

  // Fills `buffer` from `offset` of the cached body, unverified. Returns false on a miss.
  bool read_cached_range(const std::string& target, uint64_t offset, MutableByteView buffer);

  bool is_cached(const std::string& target) const { return files_.contains(target); }

  // Drops a body that proved to be damaged.
  void erase_value(const std::string& target) { files_.erase(target); }

  // Adds the peer route through which other edges fill from this one.
  void register_routes(Router& router);

 private:
  Bytes fetch_value(const std::string& target);

  DiskCache files_;
  PeerClient& peers_;
  SingleFlight<std::string, ValuePointer> fills_;
  prometheus::Counter& hit_count_;
  prometheus::Counter& bytes_from_edges_;
  prometheus::Counter& bytes_from_voters_;
};

}  // namespace weir::server
