// Reads the locks from the server. Paths are relative to the workspace's root.

#pragma once

#include "client/fetch/object_fetcher.h"
#include "wire/lock_requests.pb.h"

namespace weir::client {

struct HeldLock {
  std::string path;
  std::string owner;
  bool is_own = false;
  int64_t unix_time = 0;
  std::string scope;  // Empty, or the full name of a branch that has locks of its own.
  uint64_t id = 0;
  uint64_t workspace_id = 0;  // 0 if it is unknown.
};

struct LockOptions {
  // The server's branch whose scope the locks belong to. Unset for that of the current branch.
  std::optional<std::string> branch;
  // Locks without the latest edits. Releases either the locks of others, or own locks on files with
  // unsubmitted edits, but never both in one call.
  bool is_forced = false;
};

// The locks of every scope at or below `path`, or else those that it matches as a glob, in path
// order.
std::vector<HeldLock> list_locks(ObjectFetcher& fetcher, const std::string& path, bool is_own_only);
// The locks on `paths` in the scope of `branch`, which is as in LockOptions.
std::vector<HeldLock> find_locks(LocalRepository& repository, ObjectFetcher& fetcher,
                                 const std::vector<std::string>& paths,
                                 const std::optional<std::string>& branch = {},
                                 Deadline deadline = Deadline::max());

std::vector<HeldLock> query_locks(ObjectFetcher& fetcher, const proto::LockQuery& query,
                                  Deadline deadline = Deadline::max());

// `body` is the serialized request of `endpoint`.
proto::LockResponse send_lock_message(ObjectFetcher& fetcher, std::string_view endpoint,
                                      const Bytes& body, Deadline deadline = Deadline::max());

// `branch`, or else the upstream of the current branch, or else its own name.
std::string get_server_branch(const LocalRepository& repository,
                              const std::optional<std::string>& branch);

// The value of HeldLock::workspace_id for the Git directory whose file id is `file_id`.
uint64_t compute_workspace_id(const std::string& file_id);
uint64_t get_workspace_id(const LocalRepository& repository);

}  // namespace weir::client
