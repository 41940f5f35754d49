// Git starts a new process for each lazy fetch, so the state of a run of them is kept in a file,
// weir/miss-run. The file is a hint: one that is absent, damaged or unwritable only ends the run.

#pragma once

#include <span>

#include "client/store/git_directory.h"

namespace weir::client {

// Lazy fetches that follow each other closely, as those of one Git command do.
struct MissRun {
  uint64_t fetch_count = 0;
  uint64_t prefetched_bytes = 0;             // The sum of wire::PredictedBlob::cost_bytes.
  std::optional<git::ObjectId> previous_id;  // A blob of the last fetch that had one.
  uint64_t unbatched_fetch_count = 0;        // The small fetches that added no predicted blob.
  Bytes withheld_ids;  // The predicted blobs that the last fetch left out for the limit, joined.
  uint64_t tree_fetch_count = 0;  // The other fields count only fetches of blobs.

  // The size of the next fetch's prediction, if the run's limit is `limit_bytes`.
  uint64_t get_budget_bytes(uint64_t limit_bytes) const;
  // What the fetch of `missed_ids` may add unasked. Past `limit_bytes` that is nothing, unless one
  // of them was withheld, which shows that the command reads what is predicted.
  uint64_t get_allowed_bytes(uint64_t limit_bytes, std::span<const git::ObjectId> missed_ids) const;
};

// Returns an empty run unless the last one was written within a few seconds.
MissRun read_miss_run(const GitDirectory& directory);

void write_miss_run(const GitDirectory& directory, const MissRun& run);

}  // namespace weir::client
