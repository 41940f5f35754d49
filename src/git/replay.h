// Applies a commit's changes to another tree. It compares entries and never reads a file's content.

#pragma once

#include <set>

#include "git/object_overlay.h"

namespace weir::git {

// The first paths that could not be replayed.
struct ReplayConflicts {
  static constexpr size_t kMaxPathCount = 20;

  std::set<std::string> paths;
  bool has_more = false;
};

// How a replay treats a path that already has its new entry in the tree onto which it replays.
enum class EqualChange : uint8_t { conflict, accepted };

// Returns `onto` with the changes from `old_tree` to `new_tree`. A changed path whose entry in
// `onto` is not that of `old_tree` is a conflict, and keeps the entry of `onto`. So is a path below
// a directory of `old_tree` that `onto` lacks. Throws limit_exceeded.
ObjectId replay_tree(ObjectOverlay& objects, const ObjectId& old_tree, const ObjectId& new_tree,
                     const ObjectId& onto, ReplayConflicts& conflicts,
                     EqualChange equal_change = EqualChange::conflict);

// Whether a header of `commit` signs content that a replay changes.
bool is_signed_commit(ByteView commit);

// Returns `commit` with another tree, first parent and commit time. All else keeps its bytes.
Bytes rewrite_commit(ByteView commit, const ObjectId& tree, const ObjectId& first_parent,
                     int64_t unix_time);

}  // namespace weir::git
