// The rule portable-paths.

#pragma once

#include "server/checks/push_context.h"

namespace weir::server {

// Returns the refusal for a path that the tree `new_tree` adds to `old_tree`, or an empty string.
// A path passes if one of the exempt commits has it. They are listed at most once, when needed.
std::string check_added_paths(const git::ObjectSource& objects, const git::ObjectId& old_tree,
                              const git::ObjectId& new_tree,
                              const std::function<CommitIds()>& list_exempt_commits = {});

// Refuses the updates whose new values add a path that is not portable. Except on the default
// branch, a path that comes from a published commit is not added: history may have been imported.
void check_portable_paths(const PushContext& context, std::span<CheckedUpdate> updates);

}  // namespace weir::server
