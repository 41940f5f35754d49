#include "server/edge/edge_cache.h"

#include "server/peer/segment_protocol.h"
#include "util/text.h"

namespace weir::server {
namespace {

constexpr std::string_view kCachePath = "/peer/v1/cache";

prometheus::Counter& add_fill_counter(Metrics& metrics, const std::string& source) {
  return metrics.add_counter("weir_edge_cache_filled_bytes_total",
                             "Bytes that this edge fetched into its cache", {{"source", source}});
}

}  // namespace

EdgeCache::EdgeCache(const Path& directory, uint64_t capacity_bytes, PeerClient& peers,
                     Metrics& metrics)
    : files_(directory, capacity_bytes),
      peers_(peers),
      hit_count_(metrics.add_counter("weir_edge_cache_hits_total",
                                     "Reads that this edge's cache answered")),
      bytes_from_edges_(add_fill_counter(metrics, "edge")),
      bytes_from_voters_(add_fill_counter(metrics, "voter")) {
  metrics.observe_gauge("weir_edge_cache_bytes", "Disk space that this edge's cache uses",
                        [this] { return files_.get_used_bytes(); });
}

EdgeCache::ValuePointer EdgeCache::get_value(const std::string& target) {
  return fills_.run(target, [&] {
    std::optional<Bytes> value = files_.find(target);
    if (value) {
      hit_count_.Increment();
    } else {
      value = fetch_value(target);
      // A block past the end of its segment is empty, and not worth a file.
      if (!value->empty()) {
        files_.insert(target, *value);
      }
    }
    return std::make_shared<const Bytes>(std::move(*value));
  });
}

bool EdgeCache::read_cached_range(const std::string& target, uint64_t offset,
                                  MutableByteView buffer) {
  const bool is_hit = files_.read_range(target, offset, buffer);
  if (is_hit) {
    hit_count_.Increment();
  }
  return is_hit;
}

Bytes EdgeCache::fetch_value(const std::string& target) {
  const std::string edge_target =
      fmt::format("{}?target={}", kCachePath, net::encode_url_component(target));
  Bytes value;
  const auto fetch_from = [&](const Peer& peer, const PeerTimeouts& timeouts) {
    const bool is_edge = peer.role == replication::Role::edge;
    net::ClientRequest request =
        peers_.make_request(peer, "GET", is_edge ? edge_target : target, timeouts);
    value = peers_.send(peer, request).body;
    (is_edge ? bytes_from_edges_ : bytes_from_voters_).Increment(value.size());
  };
  peers_.try_peers(peers_.list_sources(compute_checksum(target)), quote_text(target), fetch_from);
  return value;
}

void EdgeCache::register_routes(Router& router) {
  const auto serve_value = [this](net::Request& request, net::Response& response) {
    const std::string& target = request.get_parameter("target");
    if (!target.starts_with(kPeerRepositoriesPath) || target.find("..") != std::string::npos) {
      throw Error(ErrorCode::invalid_input, "target {} is not under {}", quote_text(target),
                  kPeerRepositoriesPath);
    }
    response.send(net::kBinaryContentType, *get_value(target));
  };
  router.add_route({"GET", std::string(kCachePath), Access::peer, serve_value});
}

}  // namespace weir::server
