// For each line of a file, the commit that introduced it, as `git blame` decides.

#pragma once

#include <nlohmann/json.hpp>

#include "server/browse/revision_reader.h"

namespace weir::server {

// Returns the JSON of docs/users/browse-api.md. Throws not_found unless `path` is a file,
// invalid_input if it is binary, and limit_exceeded if a version that it needs is too large.
nlohmann::json describe_blame(const RevisionReader& revision, std::string_view path);

}  // namespace weir::server
