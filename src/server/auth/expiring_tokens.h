#pragma once

#include "replication/model/tokens.h"

namespace weir::server {

struct ExpiringToken {
  std::string id;
  std::string identity;
  uint64_t remaining_seconds = 0;
  bool is_admin = false;  // Of the cluster.
};

// The tokens that are valid at `unix_time` and expire within 14 days. Those of administrators come
// first, and then the earliest.
std::vector<ExpiringToken> list_expiring_tokens(const replication::State& state,
                                                uint64_t unix_time);

}  // namespace weir::server
