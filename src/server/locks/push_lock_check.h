// Enforces locks on a push. An update is refused if it changes a path that someone else has locked:
//
//   - in a commit that no ref reaches yet, so merging the owner's published edit is allowed; or
//   - on a branch, to a version that no commit in the update introduces, as a rewind does, or a
//     merge that discards the owner's edit.
//
// It reads only the changed directories that have a lock below them, so its cost follows the size
// of the push and not the number of locks.

#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <map>
#include <set>

#include "server/locks/file_edits.h"
#include "server/push/push_service.h"

namespace weir::server {

// For one push and one thread. The arguments must outlive it.
class PushLockCheck {
 public:
  // `objects` holds the pushed objects and those of `snapshot`.
  PushLockCheck(const PushRequest& request, const git::ObjectReader& objects,
                const Snapshot& snapshot, graph::HistoryIndex& history);

  // `updates` have their peeled values. The result is in ascending index.
  std::vector<replication::RefRejection> check_updates(
      std::span<const replication::RefUpdate> updates);

  // Completes `command` with the fence of this check and the locks that the push options release.
  void add_to_command(replication::UpdateRefs& command) const;

 private:
  struct NewCommit {
    std::vector<git::ObjectId> parents;
    std::optional<replication::Lock> violated_lock;  // By this commit or a new ancestor.
  };

  // Fills `new_commits_`.
  void collect_new_commits(std::span<const replication::RefUpdate> updates);
  // Adds what `tips` reach before the stored commits that `is_boundary` accepts, and returns those.
  std::vector<git::ObjectId> walk_commits(
      std::vector<git::ObjectId> tips, absl::FunctionRef<bool(const git::ObjectId&)> is_boundary);
  void find_violations();
  std::optional<replication::Lock> check_net_change(const replication::RefUpdate& update);
  // Removes the paths whose versions a published commit of `update` introduces.
  void erase_published_edits(const replication::RefUpdate& update,
                             std::map<std::string, FileVersion, std::less<>>& versions) const;

  // A PathSelector that also records `path` for the fence.
  bool select_path(std::string_view path, bool is_directory);
  // Returns the lock on the edited `path` if it is someone else's.
  std::optional<replication::Lock> record_edit(std::string_view path);

  const PushRequest& request_;
  const git::ObjectReader& objects_;
  const Snapshot& snapshot_;
  const StoredHistory stored_;

  absl::flat_hash_map<git::ObjectId, NewCommit> new_commits_;
  absl::flat_hash_set<uint64_t> path_hashes_;
  std::set<uint64_t> edited_own_lock_ids_;
};

}  // namespace weir::server
