// Where a version of a locked file comes from, when a push by someone else moves a branch to it.

#pragma once

#include <map>

#include "server/checks/push_context.h"

namespace weir::server {

using VersionMap = std::map<std::string, FileVersion, std::less<>>;  // By path.
using PathsByOwner = std::map<std::string, PathSet>;

// The paths whose versions were made by a commit that the branch gains.
struct VersionOrigins {
  PathSet merged;    // By one that `scope_tip` reaches.
  PathSet unmerged;  // By another.
};

// The branch moves from `old_value` to a commit whose nearest stored commits are `tips`.
VersionOrigins find_version_origins(const StoredHistory& history, const VersionMap& versions,
                                    std::span<const git::ObjectId> tips,
                                    const git::ObjectId& old_value, const git::ObjectId& scope_tip);

struct LatestVersion {
  FileVersion version;
  uint64_t change_id = 0;  // Of the push.
};
using LatestVersions = std::map<std::string, LatestVersion>;  // By path.

// The version of each of `paths` that its owner last pushed to a branch of `scope`. It reads the
// audit log, so a path is absent if that push is older than the retention period or the owner's
// last 256.
LatestVersions find_latest_versions(const PushContext& context, const std::string& scope,
                                    const PathsByOwner& paths);

}  // namespace weir::server
