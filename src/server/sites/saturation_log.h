#pragma once

#include <prometheus/counter.h>

#include <map>
#include <memory>
#include <vector>

#include "net/ip_network.h"
#include "util/clock.h"

namespace weir::server {

struct Saturation {
  net::IpNetwork network;  // The smallest that has the clients of one /16, or for IPv6 one /48.
  uint64_t sent_bytes = 0;
  Clock::duration duration;
  Clock::time_point end_time;
};

// Remembers which networks have kept the node busy. An *episode* is a run of requests from one
// network that each found the node busy, with gaps of under kMaxGap. Not thread-safe.
class SaturationLog {
 public:
  static constexpr std::chrono::minutes kMaxGap{1};
  // An episode is listed if it reaches both minimums, for kMaxAge after its end.
  static constexpr std::chrono::seconds kMinDuration{5};
  static constexpr uint64_t kMinSentBytes = uint64_t{256} << 20U;
  static constexpr std::chrono::hours kMaxAge{24};
  static constexpr size_t kMaxNetworkCount = 256;

  // Returns the counter to which the caller adds the response's bytes, from any thread. It is null
  // while kMaxNetworkCount other networks have an episode.
  std::shared_ptr<prometheus::Counter> record_request(const net::IpAddress& address,
                                                      Clock::time_point now);

  // Returns the latest listed episode of each network, those with the most bytes first.
  std::vector<Saturation> list_saturations(Clock::time_point now) const;

 private:
  struct Episode {
    net::IpNetwork network;
    Clock::time_point start_time;
    Clock::time_point end_time;
    std::shared_ptr<prometheus::Counter> sent_bytes = std::make_shared<prometheus::Counter>();
  };

  struct NetworkRecord {
    // Returns the latest episode that is to be listed.
    std::optional<Saturation> find_saturation(Clock::time_point now) const;

    Episode latest;
    std::optional<Saturation> earlier;
  };

  std::map<net::IpAddress, NetworkRecord> records_by_prefix_;
};

}  // namespace weir::server
