#pragma once

#include "replication/replica.h"
#include "server/durability/incarnation.h"
#include "server/repository/disk_space.h"
#include "server/repository/registry.h"

namespace weir::server {

// A node is ready when it has loaded its repositories and their indexes, and can pass a read
// barrier.
struct ReadinessCheck {
  // Returns why the node is not ready. It blocks for at most a few seconds. Thread-safe.
  std::optional<std::string> find_problem() const;

  replication::Replica& replica;
  RepositoryRegistry& repositories;
  Incarnation& incarnation;
  const DiskSpace& disk;
};

}  // namespace weir::server
