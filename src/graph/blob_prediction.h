// Guesses which blobs a Git command will miss next, from the two that it missed last. Git's
// protocol carries no path, commit or command, so the history index supplies them.
//
// - Two versions of one path, as in blame: its other versions, older ones first.
// - Several blobs at once, as in log -p: the changes of earlier commits.
// - Otherwise, as in grep or ls-tree -l: both of those, and the rest of the common directory.

#pragma once

#include "graph/history_index.h"

namespace weir::graph {

// A blob whose stored entry is larger is predicted only if it looks like text, by its size and
// its compression.
inline constexpr uint64_t kMaxPredictedEntryBytes = 128 * kKibibyte;
inline constexpr size_t kMaxPredictedBlobCount = 16384;

// What a blob takes from the budget: its stored size, which for a delta is about what travels, but
// at least an eighth of its content, which the client has to hash.
uint64_t get_prediction_cost(const storage::ObjectInfo& info);

struct PredictionRequest {
  std::vector<Ordinal> missed_blobs;  // Of the latest miss.
  Ordinal previous_blob = 0;          // Of the miss before it.
  uint64_t budget_bytes = 0;
};

// Returns distinct present blobs, none of which is in the request. The result is empty if the
// commits of the misses are not indexed yet. It scans the change lists, and reads a bounded number
// of trees.
std::vector<Ordinal> predict_blobs(const storage::ObjectReader& reader, HistoryIndex& history,
                                   const PredictionRequest& request);

}  // namespace weir::graph
