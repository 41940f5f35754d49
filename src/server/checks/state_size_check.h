// Every node keeps the whole replicated state in memory and must apply every committed command, so
// growth can only be refused before the commit.

#pragma once

#include <span>

#include "replication/state/state.h"
#include "server/checks/push_context.h"

namespace weir::server {

// Throws limit_exceeded if `updates` set many refs, and would take `state` past a quarter of the
// memory limit. Deletions and pushes of a few refs always pass, so daily work goes on.
void check_state_size(const replication::State& state, std::span<const CheckedUpdate> updates);

}  // namespace weir::server
