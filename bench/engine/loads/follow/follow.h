#pragma once

#include "bench/engine/target/deployment.h"

namespace weir::bench {

struct FollowOptions {
  Path source;
  size_t client_count = 1000;
  std::string profile_prefix = "team-";
  uint64_t seed = 1;
  // 0 leaves the repository's creation and all pushes to another process with the same source.
  uint64_t pushes_per_day = 0;
  // A push of 7 generated commits changes about 30 files, as one of the studio does.
  size_t commits_per_push = 7;
  Milliseconds duration = std::chrono::minutes(1);
};

// Has simulated clients follow a trunk that moves all the time. A lag is the time from a commit's
// arrival on the cluster until one client has its history and its content. The clients connect
// during a warm-up of one round, and then every commit that arrives within `duration` counts.
Json run_follow(const Deployment& deployment, const FollowOptions& options);

}  // namespace weir::bench
