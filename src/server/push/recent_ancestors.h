#pragma once

#include "server/repository/repository.h"

namespace weir::server {

// Returns the first-parent ancestors of the default branch, newest first, up to a bound. It is a
// hint: it returns none while the repository is loading or its tip is unreadable.
//
// Stock Git sends every object that no advertised commit of its own reaches, and a partial clone
// first downloads those. After another push it has no ref's value, but it has one of these.
std::vector<git::ObjectId> list_recent_ancestors(Repository& repository, const RefSnapshot& refs);

}  // namespace weir::server
