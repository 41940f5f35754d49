// Runs the real tracker and each host's real PieceScheduler on a model of a site, in simulated
// time.
//
// The model has links and no processors. A transfer gets an equal share of the sender's and the
// receiver's link, as of the start of each step. The nodes share one link.

#pragma once

#include <optional>
#include <vector>

#include "util/bytes.h"
#include "util/clock.h"

namespace weir::server {

enum class HostFault : uint8_t {
  none,
  killed,       // Its connections are reset.
  paused,       // It sends nothing, as after a loss of power.
  crawling,     // Its link has 1% of its rate.
  lying,        // It sends wrong bytes.
  withholding,  // It answers that it is still downloading, and never sends a piece.
};

struct SwarmScenario {
  uint32_t seed = 1;
  size_t host_count = 10'000;
  size_t piece_count = 64;
  uint64_t mean_piece_bytes = 1400 * kKibibyte;
  bool is_bulk = true;
  // A host claims a piece once it has every piece this far before it, as it does for chunks.
  size_t claim_window = SIZE_MAX;
  Milliseconds arrival_duration{1000};  // Hosts start at uniformly random times within it.
  double host_bytes_per_second = 125e6;
  double node_bytes_per_second = 1e9;
  bool is_node_distant = false;

  // At `fault_time`, this share of the hosts gets one of `faults` each.
  std::vector<HostFault> faults;
  double faulty_share = 0.1;
  Milliseconds fault_time{500};
  // The link of the host that claims in this position, from 0, has `slow_rate_factor` of its rate.
  std::optional<size_t> slow_position;
  double slow_rate_factor = 0.02;
  size_t runnable_threads_per_core = 1;
  bool loses_tracker = false;  // Also at `fault_time`. Later claims go to an empty tracker.
};

// Of the hosts without a fault.
struct SwarmOutcome {
  size_t unfinished_count = 0;
  double p50_seconds = 0;  // From a host's start until it has every piece.
  double p99_seconds = 0;
  double max_seconds = 0;
  double node_copy_count = 0;      // The bytes that nodes sent, in units of all pieces.
  double received_copy_count = 0;  // The mean of the bytes that a host received, likewise.
  double connection_count = 0;     // The mean of the connections that a host opened.
  double request_count = 0;        // The mean of its requests.
};

SwarmOutcome simulate_swarm(const SwarmScenario& scenario);

}  // namespace weir::server
