#pragma once

#include <set>

#include "client/store/local_repository.h"
#include "client/transport/remote.h"

namespace weir::client {

// Returns the names of the promisor remotes other than the repository's own remote.
std::set<std::string> list_other_promisors(const LocalRepository& repository);

// Fetches from the repository's other promisor remotes the absent objects that `tips` reach and
// that `remote` lacks, so that a push can send them. A zero tip is ignored. An object that none of
// them sends stays absent, and the server's refusal names it.
void fetch_from_other_promisors(LocalRepository& repository, Remote& remote,
                                std::span<const git::ObjectId> tips);

}  // namespace weir::client
