// Git sends a push again if a proxy closes its connection, and nothing marks that copy. So the
// refusal of a push by stock Git is not definite if the state has what may be its earlier copy.

#pragma once

#include "replication/model/update_refs.h"
#include "server/repository/repository.h"

namespace weir::server {

// Returns the cause of an unknown outcome, to report instead of `cause`, if `author` has recently
// made one of `updates`, or one of them is a submit that has landed. It reads this node's state and
// needs no quorum.
std::optional<Error> find_earlier_copy(Repository& repository, std::string_view author,
                                       std::span<const replication::RefUpdate> updates,
                                       std::string_view cause);

}  // namespace weir::server
