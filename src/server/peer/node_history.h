#pragma once

#include "net/http.h"
#include "replication/state/state.h"
#include "wire/history_identity.h"

namespace weir::server {

// Returns nullopt below the format level that has histories.
std::optional<wire::HistoryIdentity> find_history(const replication::State& state);

// Makes a node refuse the request with `headers` unless it serves the history of `state`, or a
// later one of the same cluster.
void require_history(const replication::State& state, net::Headers& headers);

}  // namespace weir::server
