// A storm in which only the nodes send. It runs each node's SlotScheduler and TransferWindow
// against a model of the links, and of the cores that the agents of one machine share. The default
// costs are those of the preset `full` on two-core machines (journal/storm-table.md).

#pragma once

#include <functional>
#include <vector>

#include "server/http/requester.h"

namespace weir::server {

struct StormOptions {
  uint64_t seed = 1;
  size_t machine_count = 200;
  size_t agents_per_machine = 15;
  std::vector<double> link_bytes_per_second = {575e6, 575e6, 575e6};  // One for each node.
  size_t piece_count = 100;
  double piece_bytes = 880e3;
  double start_spread_seconds = 1;  // Over which the machines learn of the merge.
  // Whether the plans and trees of a sync are marked as a small transfer.
  bool marks_small_transfers = true;
  // Returns the delay of a large transfer, from the start of its sync and the agent's index on its
  // machine.
  std::function<Clock::duration(uint64_t start_us, size_t agent_index)> compute_delay =
      [](uint64_t start_us, size_t) { return compute_large_transfer_delay(start_us); };
};

struct StormResult {
  double link_seconds = 0;  // The bytes of the storm over the rates of the links.
  double last_download_seconds = 0;
  double p50_seconds = 0;  // From an agent's start until it has written its files.
  double p99_seconds = 0;
  // Of a sync without pieces, on a machine of its own, that begins after a quarter of
  // `link_seconds`.
  double small_sync_seconds = 0;
};

StormResult simulate_storm(const StormOptions& options);

}  // namespace weir::server
