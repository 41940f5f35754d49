// The locked paths that a push changes, in one lock scope at a time. It records every path that it
// has examined, so that the log rejects the push if one of them is locked after the check.

#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "replication/model/commit_push.h"
#include "server/checks/edit_branches.h"
#include "server/checks/push_context.h"

namespace weir::server {

// For one push and one thread.
class LockedPaths {
 public:
  // `context` must outlive it.
  explicit LockedPaths(const PushContext& context) : context_(context) {}

  // The queries below are about this scope.
  void set_scope(const std::string& scope);
  const std::string& get_scope() const { return scope_; }
  // Whether the scope is the default one, and any branch may be its trunk.
  bool lacks_trunk() const;

  // A PathSelector that also records `path` for the fence.
  bool select_path(std::string_view path, bool is_directory);
  // `path` must be locked.
  replication::LockRecord get_lock(std::string_view path) const;
  PathSet list_own_paths(PathSet paths) const;
  std::string describe_violation(std::string_view path) const;

  // The versions of locked paths that `commit` makes. Valid until the next call.
  const VersionMap& read_edits(const git::ObjectId& commit);
  // The locked paths that differ between one of `commits` and one of `bases`, or the empty tree.
  PathSet list_changed_paths(const CommitIds& commits, const CommitIds& bases);

  // Whether select_path() has skipped another spelling of a locked file, or of a directory above
  // one.
  bool has_other_spelling() const { return has_other_spelling_; }

  void add_to_fence(std::string_view path);
  // Sets the paths of `fence` to those of all scopes, and its id to that of the state.
  void fill_fence(replication::LockFence& fence) const;

 private:
  const PushContext& context_;
  std::string scope_;
  absl::flat_hash_map<git::ObjectId, VersionMap> edits_by_commit_;  // Of `scope_`.
  bool has_other_spelling_ = false;
  absl::flat_hash_set<uint64_t> path_hashes_;
};

}  // namespace weir::server
