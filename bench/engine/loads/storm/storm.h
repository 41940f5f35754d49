#pragma once

#include "bench/engine/loads/storm/background_load.h"
#include "bench/engine/target/deployment.h"

namespace weir::bench {

struct StormOptions {
  Path source;
  // The branch moves from `old_tip` to `target`. Bases are first-parent ancestors of `old_tip`.
  std::string old_tip = "HEAD^";
  std::string target = "HEAD";
  // "light" speaks the native protocol, and "light-git" makes stock Git's requests.
  std::string client = "light";
  size_t client_count = 100;
  // The least number of bases to draw from.
  size_t base_count = 300;
  // If set, each agent has only its base, as a clone with --depth 1.
  bool is_shallow = false;
  // If set, the agents have nothing, and clone the target.
  bool is_clone = false;
  // "blob:none", or "tree:0" for native agents that fetch only the trees of their profiles.
  std::string filter = "blob:none";
  // Agents draw from the profiles whose names start with this. Empty checks out the whole tree.
  std::string profile_prefix = "team-";
  // How many cores the agents leave to the servers and the background load. With 0, all are shared.
  size_t server_core_count = 0;
  uint64_t seed = 1;
  BackgroundLoadOptions background_load;
  Milliseconds idle_duration{3000};
};

// Uploads the old tip, prepares the agents, measures the background load alone, pushes the target,
// and starts all agents at one instant. It force-pushes the branch "storm".
Json run_storm(const Deployment& deployment, const StormOptions& options);

}  // namespace weir::bench
