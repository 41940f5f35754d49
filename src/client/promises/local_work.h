// Finds what the work that exists only in this repository needs from the server.

#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>

#include "client/store/local_repository.h"

namespace weir::client {

// In the Git directory of a virtual workspace: the commits that its files come from, one a line.
inline constexpr std::string_view kMountedCommitsFile = "weir-mounted-commits";

// Everything that the local refs, stashes, indexes, stopped operations, mounts and reflogs reach is
// a local commit or tree, is in `changed_blobs`, or is reached by a base or by one of
// `unread_trees`. All lists are distinct.
struct LocalWork {
  // Commits from the server, which local commits, refs, HEADs or mounts rest on.
  std::vector<git::ObjectId> bases;
  // Further commits from the server, which only tags rest on. The newest come first. They may be
  // thousands, since Git keeps the tags that the server has deleted.
  std::vector<git::ObjectId> tag_bases;
  // Further commits from the server, which only the reflogs name. The newest come first. Empty if
  // HEAD is detached, as on build agents, which would exhaust the pins of their shared identity.
  std::vector<git::ObjectId> reflog_bases;
  // The blobs that local commits and staged changes introduce. They may be the server's as well,
  // as after a squash merge or a cherry-pick, and so may be absent.
  std::vector<git::ObjectId> changed_blobs;
  // The trees that local commits introduce and that the filter has left out.
  std::vector<git::ObjectId> unread_trees;
  // The trees that local commits introduce and that are in promisor packs.
  std::vector<git::ObjectId> promisor_trees;
};

struct LocalWorkOptions {
  // Commits that count as local wherever they are stored, since the server lacks them.
  absl::flat_hash_set<git::ObjectId> unknown_commits;
  // If set, it gets the error of an unreadable index, ref or object, and the search continues.
  std::function<void(const Error&)> handle_error;
  // Commits that do not count if only a reflog names them.
  absl::flat_hash_set<git::ObjectId> landed_commits;
};

// It covers every worktree, and makes no request.
LocalWork find_local_work(LocalRepository& repository, const LocalWorkOptions& options = {});

}  // namespace weir::client
