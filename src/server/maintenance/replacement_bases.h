#pragma once

#include <map>

#include "server/repository/repository.h"

namespace weir::server {

// Returns the unreached objects that a `live` delta needs: its own segment's copy of that base is
// unreadable, so a read takes another segment's (storage/duplicate_reader.h). It reads only bases
// that have such a second copy, and does not rely on this voter knowing of the damage.
storage::ObjectSet list_replacement_bases(
    Repository& repository, const Snapshot& snapshot, const storage::ObjectSet& live,
    const std::map<storage::SegmentId, storage::ObjectSet>& unreached_by_segment);

}  // namespace weir::server
