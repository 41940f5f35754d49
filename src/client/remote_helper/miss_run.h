// Git starts a new process for each lazy fetch, so the state of a run of them is kept in a file,
// weir/miss-run. The file is a hint: one that is absent, damaged or unwritable only ends the run.

#pragma once

#include "client/store/git_directory.h"

namespace weir::client {

// Lazy fetches that follow each other closely, as those of one Git command do.
struct MissRun {
  uint64_t fetch_count = 0;
  uint64_t prefetched_bytes = 0;             // The sum of wire::PredictedBlob::cost_bytes.
  std::optional<git::ObjectId> previous_id;  // A blob of the last fetch. Unset in an empty run.

  // What the next fetch may add unasked, if the whole run may add `limit_bytes`.
  uint64_t get_budget_bytes(uint64_t limit_bytes) const;
};

// Returns an empty run unless the last one was written within a few seconds.
MissRun read_miss_run(const GitDirectory& directory);

// `run.previous_id` must be set.
void write_miss_run(const GitDirectory& directory, const MissRun& run);

}  // namespace weir::client
