// History plans and slices. A slice's key lists runs of segment entries, and segments are identical
// on every node, so any node serves a slice by copying stored bytes.

#pragma once

#include "storage/pack/history_run.h"
#include "wire/history.h"

namespace weir::server {

// Cuts `objects` into slices: history first, then blobs.
wire::HistoryPlan plan_history(const storage::ObjectReader& reader,
                               const storage::ObjectSet& objects);

// Throws invalid_input.
std::vector<storage::HistoryRun> decode_history_key(ByteView key);

}  // namespace weir::server
