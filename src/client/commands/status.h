#pragma once

#include "client/commands/lock_queries.h"
#include "client/following/follow_client.h"
#include "client/promises/expiring_bases.h"
#include "client/sources/site_file.h"
#include "client/workspace/files/local_changes.h"
#include "client/workspace/history/divergence.h"
#include "client/workspace/sparse/selection.h"

namespace weir::client {

struct BlobTotals {
  uint64_t count = 0;
  uint64_t bytes = 0;  // Of the content, uncompressed.
};

struct ObjectTotals {
  uint64_t object_count = 0;  // An object in two packs counts twice.
  uint64_t pack_bytes = 0;
  BlobTotals present_blobs;
  // Blobs that the fetched refs reach and the workspace lacks. Unset if the server was not reached.
  std::optional<BlobTotals> promised_blobs;
};

struct StatusOptions {
  bool asks_server = true;      // For locks and promised blobs. A failure is only a warning.
  bool counts_objects = false;  // It takes time in proportion to the stored blobs.
};

struct WorkspaceStatus {
  Head head;
  std::optional<std::string> operation;  // The Git command that is in progress.
  std::optional<Divergence> upstream;    // HEAD is the left side. Unset with no upstream.
  std::optional<SparseState> sparse;     // Unset if the patterns are not in cone form.
  LocalChanges changes;
  std::vector<std::string> new_paths;  // The untracked files that are not ignored.
  // The locks on the changed and the new files, and the user's own, in path order. Unset if the
  // server was not reached.
  std::optional<std::vector<HeldLock>> locks;
  std::optional<ObjectTotals> totals;
  std::vector<ExpiringBase> expiring_bases;
  std::optional<FollowStatus> following;  // Unset unless weir.follow is set.
  proto::SiteRecord site;                 // As of the last command that reached the server.
};

// It fetches no ref. The caller holds the WorkspaceLock.
WorkspaceStatus get_status(LocalRepository& repository, ObjectFetcher& fetcher,
                           const StatusOptions& options);

}  // namespace weir::client
