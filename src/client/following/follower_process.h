#pragma once

#include "platform/file.h"

namespace weir::client {

// Follows for the workspace `workspace_id`, which was last seen at `work_tree`, at a low priority.
// A byte on standard input starts a round at once. Returns when that input ends, or when the
// workspace is gone or follows nothing. Throws the error of a failed round.
void run_follower_process(Path work_tree, const std::string& workspace_id);

}  // namespace weir::client
