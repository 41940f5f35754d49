// Copies a repository into the cluster, in steps of bounded size.
//
// A push must bring the closure of its objects, so commits go one step after another. Blobs refer
// to nothing: the large ones of each step go first, to all nodes at once. Temporary refs below
// refs/import/ keep what has arrived, so an import that is run again sends only the rest.

#pragma once

#include "client/import/source_repository.h"
#include "client/transport/progress.h"
#include "client/transport/remote.h"

namespace weir::client {

struct ImportOptions {
  size_t commits_per_step = 100'000;
  size_t job_count = 8;    // Parallel pushes of blobs.
  bool is_mirror = false;  // Also rewind and delete refs.
};

struct ImportResult {
  uint64_t changed_ref_count = 0;
  uint64_t sent_bytes = 0;
};

// Warns of each ref that it cannot update, and then throws conflict.
ImportResult import_repository(const SourceRepository& source, Remote& remote, Progress& progress,
                               const ImportOptions& options);

}  // namespace weir::client
