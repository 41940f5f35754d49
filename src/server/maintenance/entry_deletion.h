#pragma once

#include "replication/model/entry_deletions.h"
#include "server/repository/repository.h"

namespace weir::server {

// Returns the record that deletes the entries `indexes` of `segment`, with those that `state` has
// deleted. A damaged segment is due for a rewrite, which ends the damage once no live entry has
// any.
proto::EntryDeletion make_entry_deletion(Repository& repository, const replication::State& state,
                                         const storage::Segment& segment, const Roaring& indexes);

}  // namespace weir::server
