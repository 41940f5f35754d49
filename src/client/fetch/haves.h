#pragma once

#include "client/store/local_repository.h"

namespace weir::client {

// The one rule for the haves of a fetch: an object is offered only if it is in a promisor pack. The
// server takes a have as proof of its whole history, and `git gc` may delete a local object that a
// fetched one refers to (promisor_objects.h).
//
// The candidates are both arguments, HEAD, and the remote's default branch or else all of its
// branches. A shallow workspace adds the recent values of HEAD, since no ref keeps what an agent
// has built on another branch. What was pushed to the remote's tips is first copied into promisor
// packs.
std::vector<git::ObjectId> prepare_haves(LocalRepository& repository,
                                         std::vector<git::ObjectId> remote_tips,
                                         std::span<const git::ObjectId> local_tips);

// The same without further candidates. It copies nothing, and so changes nothing.
std::vector<git::ObjectId> list_haves(LocalRepository& repository);

}  // namespace weir::client
