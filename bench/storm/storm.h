#pragma once

#include "bench/clients/programs.h"
#include "bench/storm/background_load.h"
#include "bench/target/deployment.h"

namespace weir::bench {

struct StormOptions {
  Path source;
  // The branch moves from `old_tip` to `target`. Bases are first-parent ancestors of `old_tip`.
  std::string old_tip = "HEAD^";
  std::string target = "HEAD";
  // Agents take the kinds in turn.
  std::vector<ClientKind> client_kinds{ClientKind::weir};
  size_t client_count = 100;
  // Agents draw from the profiles whose names start with this. Empty checks out the whole tree.
  std::string profile_prefix = "team-";
  // How many cores the agents leave to the servers and the background load. With 0, all are shared.
  size_t server_core_count = 0;
  uint64_t seed = 1;
  Path work_directory;
  Programs programs;
  BackgroundLoadOptions background_load;
  Milliseconds idle_duration{3000};
};

// Uploads the old tip, prepares the agents, measures the background load alone, pushes the target,
// starts all agents at one instant, and verifies each result. It force-pushes the branch "storm".
Json run_storm(const Deployment& deployment, const StormOptions& options);

}  // namespace weir::bench
