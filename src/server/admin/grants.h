// Grants in the JSON of tokens and groups.

#pragma once

#include <nlohmann/json_fwd.hpp>

#include "replication/model/tokens.h"
#include "replication/replica.h"

namespace weir::server {

// Returns the ids, with 0 for "*", under which `grants` name a live or deleted repository `name`.
// Throws not_found if there is none.
std::vector<replication::RepositoryId> get_granted_repository_ids(
    const replication::State& state, const std::vector<replication::Grant>& grants,
    const std::string& name);

// Reads the optional field "grants" of `body`. Throws invalid_input or not_found.
std::vector<replication::Grant> parse_grants(replication::Replica& replica,
                                             const nlohmann::json& body);

// Throws invalid_input if `identity` looks like a list or a group, and no token has it.
void check_member_identity(const replication::State& state, std::string_view identity);

// Marks the grants on deleted repositories, and leaves out those on erased ones.
nlohmann::json describe_grants(const replication::State& state,
                               const std::vector<replication::Grant>& grants);

}  // namespace weir::server
