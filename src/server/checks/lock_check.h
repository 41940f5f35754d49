// Enforces locks on a push. For a path that someone else has locked in the ref's scope:
//
//   1. No commit that the update publishes may edit the path. A commit is published on a branch if
//      no branch reaches it yet, and on any other ref if no ref does.
//   2. A branch may change to another version only if one of the commits that it gains made that
//      version, and either the scope's branch has that commit, or the version is the owner's
//      latest. So others can merge the trunk or the owner's work, but cannot replace that work.
//   3. A branch that has or gains an unmerged version that is protected must end at that version.
//      Protected is the latest one, if it was pushed under the current lock. So is the one at the
//      tip of each recorded edit branch, unless the update ends at a gained edit that this tip
//      lacks. So no merge by others discards the owner's work.
//
// For 2 and 3, a new branch starts at the nearest published commit that it reaches.
//
// It reads only the changed directories that have a lock below them, so its cost follows the size
// of the push and not the number of locks.

#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <set>

#include "replication/model/commit_push.h"
#include "server/checks/new_commits.h"
#include "server/checks/push_options.h"

namespace weir::server {

// For one push and one thread.
class LockCheck {
 public:
  // `context` must outlive it.
  explicit LockCheck(const PushContext& context) : context_(context) {}

  void check_updates(std::span<CheckedUpdate> updates);

  // Adds the fence of this check, and the author's edits of the files that the author has locked.
  void add_to_command(replication::CommitPush& command) const;
  // The author's locks that `options` release.
  std::vector<uint64_t> list_released_locks(const ParsedPushOptions& options) const;

 private:
  struct UnmergedVersion {
    git::ObjectId commit;  // It has made the version, or is the branch's old value.
    FileVersion version;
  };
  using VersionLists = std::map<std::string, std::vector<UnmergedVersion>>;  // By path.

  void check_scope(const std::string& scope, const UpdateList& updates, bool are_branches);
  // These return the refusal, or an empty string.
  std::string check_commit(const git::ObjectId& commit);
  std::string check_net_change(const CheckedUpdate& checked, NewCommits& new_commits);
  std::string check_discarded_versions(const CheckedUpdate& checked,
                                       const VersionLists& candidates);
  bool discards_recorded_edit(std::string_view path, std::span<const UnmergedVersion> versions,
                              const FileVersion& new_version) const;
  // The versions of others' locked files that `commits` have made.
  VersionLists list_foreign_versions(std::span<const StoredHistory::DatedCommit> commits);

  void record_locked_edits(const CheckedUpdate& checked, const NewCommits& new_commits);
  // Names in `edits`, which `checked` makes, the recorded branches that no longer need a record.
  void add_obsolete_branches(const CheckedUpdate& checked, const NewCommits& new_commits,
                             std::span<proto::LockedEdit> edits) const;
  // Those of `own_edited_paths_` that one of `commits` edits.
  PathSet list_own_edits(std::span<const git::ObjectId> commits) const;
  // The commits that `tip`, which may be unstored, reaches and `excluded` do not.
  std::vector<git::ObjectId> list_commits(const git::ObjectId& tip,
                                          std::span<const git::ObjectId> excluded,
                                          const NewCommits& new_commits) const;
  FileVersion find_version(const git::ObjectId& commit, std::string_view path) const;
  void mark_edited_locks(const PathSet& paths);

  // A PathSelector that also records `path` for the fence.
  bool select_path(std::string_view path, bool is_directory);
  // Returns the lock on the edited `path` if it is someone else's.
  std::optional<replication::LockRecord> record_edit(std::string_view path);
  std::string describe_violation(const replication::LockRecord& lock) const;

  const PushContext& context_;

  // Of the current call of check_scope().
  std::string scope_;
  PathSet own_edited_paths_;

  std::set<std::string> scopes_;
  absl::flat_hash_set<uint64_t> path_hashes_;
  std::set<uint64_t> edited_own_lock_ids_;
  std::vector<proto::LockedEdit> locked_edits_;
};

}  // namespace weir::server
