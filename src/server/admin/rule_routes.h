#pragma once

#include "replication/replica.h"
#include "server/http/router.h"

namespace weir::server {

// For a request that adds a rule or a protection. Throws invalid_input if `pattern` can match no
// ref, and otherwise returns whether it matches one now. Commands do not check this when they are
// applied, since every release must apply a log entry alike.
bool check_new_pattern(const replication::State& state, replication::RepositoryId repository_id,
                       const std::string& pattern);

// Adds the routes that list and change the rules of a repository.
void register_rule_routes(Router& router, replication::Replica& replica);

}  // namespace weir::server
