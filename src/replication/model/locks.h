// Exclusive locks on paths. A lock covers its path on every branch of its scope. A branch with a
// lock-scope rule is a scope, named as the branch. All other branches share the empty scope.

#pragma once

#include "replication/model/repositories.h"

namespace weir::replication {

struct LockRecord {
  uint64_t id = 0;  // Increases in the order of acquisition, and is never reused.
  std::string path;
  std::string owner;
  // Tells a repeated request from a request by the same owner in another workspace.
  uint64_t workspace_id = 0;
  uint64_t unix_time = 0;  // For display only.
  std::string scope;       // Stored as a prefix of `path`.

  static auto get_fields(auto& self) {
    return std::tie(self.id, self.path, self.owner, self.workspace_id, self.unix_time);
  }
};

// Returns false to end the scan.
using LockVisitor = absl::FunctionRef<bool(const LockRecord& lock)>;

std::optional<LockRecord> find_lock(const State& state, RepositoryId repository_id,
                                    std::string_view path, std::string_view scope = {});
std::optional<LockRecord> find_lock(const State& state, RepositoryId repository_id, uint64_t id);

std::vector<LockRecord> list_locks_by_folded_path(const State& state, RepositoryId repository_id,
                                                  std::string_view scope,
                                                  std::string_view folded_path);

// The empty scope, and each other that has a lock. The cost follows the number of scopes.
std::vector<std::string> list_lock_scopes(const State& state, RepositoryId repository_id);
// Visits the locks of `scope` whose paths start with `prefix`, in bytewise order.
void visit_locks(const State& state, RepositoryId repository_id, std::string_view scope,
                 std::string_view prefix, LockVisitor visitor);
// Visits the locks of all scopes with ids above `after_id`, oldest first.
void visit_locks_after(const State& state, RepositoryId repository_id, uint64_t after_id,
                       LockVisitor visitor);

bool has_lock_with_prefix(const State& state, RepositoryId repository_id, std::string_view scope,
                          std::string_view prefix);
// The same for the folded paths of the locks, each followed by a NUL.
bool has_lock_with_folded_prefix(const State& state, RepositoryId repository_id,
                                 std::string_view scope, std::string_view folded_prefix);

// For commands: stores `lock` under a new id, and returns that. `folded_path` may be empty.
uint64_t add_lock(State& state, RepositoryId repository_id, LockRecord lock,
                  std::string_view folded_path);

inline constexpr FormatLevel kEditBranchListFormatLevel = 3;
inline constexpr FormatLevel kMergedEditBranchFormatLevel = 4;

// The branches, other than the scope's own, to which the owners of its locks have pushed an edit of
// `path` that may be unmerged; oldest first. The record outlives the lock, since the edit may be
// merged later.
std::vector<std::string> list_edit_branches(const State& state, RepositoryId repository_id,
                                            std::string_view scope, std::string_view path);
// False if no path of `scope` that starts with `prefix` has an edit branch.
bool may_have_edit_branches(const State& state, RepositoryId repository_id, std::string_view scope,
                            std::string_view prefix);
// Visits each record of `scope`.
void visit_edit_branches(
    const State& state, RepositoryId repository_id, std::string_view scope,
    absl::FunctionRef<void(std::string_view path, std::string_view branch)> visitor);
// For commands. Below format level 3, `branches` has at most one name.
void set_edit_branches(State& state, RepositoryId repository_id, std::string_view scope,
                       std::string_view path, std::span<const std::string> branches);
// For commands: removes the branches that `should_erase` accepts from the records of every path.
void erase_edit_branches(State& state, RepositoryId repository_id,
                         absl::FunctionRef<bool(std::string_view branch)> should_erase);

// A push is checked against the locks before it is submitted. This lets the state machine find out
// whether a lock that was granted since then would have changed the result, at a cost that depends
// only on the number of such locks.
struct LockFence {
  uint64_t last_checked_id = 0;  // State::get_last_id() at the check.
  // Sorted hash_path() of each file that the push changes, or of a directory above it. From
  // format level 4 on, a hash also matches the folded path of a lock.
  std::vector<uint64_t> path_hashes;

  // Whether a path that the push may change has since been locked. Below format level 4 a lock of
  // `author` does not count, although the push must record an edit branch for it.
  bool is_outdated(const State& state, RepositoryId repository_id, std::string_view author) const;

  // A directory's path has no trailing slash, and the root's is empty.
  static uint64_t hash_path(std::string_view path) { return compute_checksum(path); }

  static auto get_fields(auto& self) { return std::tie(self.last_checked_id, self.path_hashes); }
};

struct AcquireLocksResult {
  std::vector<uint64_t> new_lock_ids;
  std::vector<LockRecord>
      conflicts;  // The first kMaxReportedConflicts. If there is one, nothing changed.

  static auto get_fields(auto& self) { return std::tie(self.new_lock_ids, self.conflicts); }
};

// Only for the replay of logs of format level 1. Locks all of `paths` or none. A path that the same
// owner holds from the same workspace stays as it is.
struct AcquireLocks {
  static constexpr std::string_view kName = "acquire_locks";
  static constexpr size_t kMaxReportedConflicts = 100;

  RepositoryId repository_id = 0;
  std::vector<std::string> paths;
  std::string owner;
  uint64_t workspace_id = 0;
  uint64_t unix_time = 0;

  std::vector<LockRecord> find_conflicts(const State& state) const;

  AcquireLocksResult apply(State& state) const;
  static auto get_fields(auto& self) {
    return std::tie(self.repository_id, self.paths, self.owner, self.workspace_id, self.unix_time);
  }
};

// The submitter has checked its right to each lock; a lock's owner never changes. Ids that have
// been released are ignored.
struct ReleaseLocks {
  static constexpr std::string_view kName = "release_locks";

  RepositoryId repository_id = 0;
  std::vector<uint64_t> lock_ids;

  Empty apply(State& state) const;
  static auto get_fields(auto& self) { return std::tie(self.repository_id, self.lock_ids); }
};

}  // namespace weir::replication
