// Granting and releasing locks, for both the native protocol and the Git LFS API.
//
// A client leaves a stalled node, repeats its request on another and goes on to later requests. So
// nothing is submitted once the client of `response` has closed the connection: a late release
// could end a newer lock.

#pragma once

#include "replication/model/locks.h"
#include "server/locks/latest_edits.h"
#include "server/node/services.h"

namespace weir::server {

inline constexpr size_t kMaxLockPathBytes = 4096;

struct LockRequest {
  PathSet paths;
  std::string owner;
  uint64_t workspace_id = 0;
  // Commits that the workspace has, the nearest first. Those that were never pushed are ignored.
  // Unset skips the check for the latest edits.
  std::optional<std::vector<git::ObjectId>> bases;
};

// Locks all paths or none, and returns the locks of others that were in the way, if any.
// Throws invalid_input for a malformed path, and conflict if the workspace lacks a latest edit.
std::vector<replication::Lock> acquire_locks(Services& services, Repository& repository,
                                             const LockRequest& request,
                                             const net::Response& response);

// Releases all of `locks` or none. Throws conflict for another owner's lock, or, with `is_forced`,
// permission_denied unless the caller is an administrator.
void release_locks(Services& services, Repository& repository, const net::Request& caller,
                   const std::vector<replication::Lock>& locks, bool is_forced,
                   const net::Response& response);

}  // namespace weir::server
