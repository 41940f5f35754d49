// The choices of `weir clone --agent` (journal/agent-workspace.md).

#pragma once

#include "client/commands/clone.h"

namespace weir::client {

// What the user has chosen explicitly. An unset member takes the agent's default.
struct AgentOverrides {
  std::optional<uint32_t> depth;  // Zero is the whole history.
  std::optional<std::string> filter;
  std::optional<bool> keeps_blobs;
  std::optional<std::string> retry_timeout;
};

// Sets the depth, the filter and the settings of `options`. A key of `user_config` outranks a
// default, and `overrides` outrank both. Throws invalid_input for a malformed timeout.
void apply_agent_defaults(const AgentOverrides& overrides, const Config& user_config,
                          CloneOptions& options);

}  // namespace weir::client
