#pragma once

#include "client/transport/remote.h"
#include "git/object_id.h"

namespace weir::client {

// Returns the commit that stands for `submitted_id` on the server's `branch`, a full ref name. That
// is `submitted_id` itself if it has kept its id, or was never submitted.
git::ObjectId query_landed_id(Remote& remote, const std::string& branch,
                              const git::ObjectId& submitted_id);

}  // namespace weir::client
