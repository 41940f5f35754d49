// What keeps a workspace small and fast over months of syncs, with no command from the user.
// Each task waits until the packs have grown enough to amortize its cost.

#pragma once

#include "client/fetch/object_fetcher.h"

namespace weir::client {

// The hidden subcommands of `weir` that call run_detached_maintenance() and
// write_detached_path_filters().
inline constexpr char kMaintenanceCommand[] = "maintenance";
inline constexpr char kPathFilterCommand[] = "write-path-filters";

// Starts a detached process if a task is due: it evicts the blobs that checkouts have replaced,
// bounds the host store and extends the commit-graph. The tasks run in this process under
// maintenance.autoDetach=false, or if the last processes were killed. A failure is only a warning.
// The caller holds the WorkspaceLock.
void run_due_maintenance(LocalRepository& repository, ObjectFetcher& fetcher);

// Forks, and runs the due tasks of the Git directory that is the current directory. The process
// must have one thread.
void run_detached_maintenance(Progress& progress);

// The part of run_due_maintenance() that a clone needs too. Changed-path filters can take half an
// hour, so they have a process of their own, and are never computed in the foreground.
void start_due_path_filters(const LocalRepository& repository, Progress& progress);

// As run_detached_maintenance(), for the filters.
void write_detached_path_filters();

}  // namespace weir::client
