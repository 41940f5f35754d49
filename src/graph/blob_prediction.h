// Guesses which blobs a Git command will miss next, from the two that it missed last. Git's
// protocol carries no path, commit or command, so the history index supplies them.
//
// | The two misses are     | Typical command           | The prediction                         |
// |------------------------|---------------------------|----------------------------------------|
// | versions of one path   | blame, log -p PATH        | other versions, older ones first       |
// | at different paths     | log -p, grep, ls-tree -l  | those, the changes of earlier commits, |
// |                        |                           | and the rest of the common directory   |

#pragma once

#include "graph/history_index.h"

namespace weir::graph {

// A blob whose stored entry is larger is never predicted: it is art, or else rare.
inline constexpr uint64_t kMaxPredictedEntryBytes = 128 * kKibibyte;
inline constexpr size_t kMaxPredictedBlobCount = 16384;

struct PredictionRequest {
  std::vector<Ordinal> missed_blobs;  // Of the latest miss.
  Ordinal previous_blob = 0;          // Of the miss before it.
  uint64_t max_content_bytes = 0;
};

// Returns distinct present blobs, none of which is in the request. The result is empty if the
// commits of the misses are not indexed yet. The work is bounded whatever the repository's size.
std::vector<Ordinal> predict_blobs(const storage::ObjectReader& reader, HistoryIndex& history,
                                   const PredictionRequest& request);

}  // namespace weir::graph
