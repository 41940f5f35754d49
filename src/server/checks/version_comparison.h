// The one relation on which the rules for locks rest (docs/users/locks.md). Our side *includes*
// their version of a file if
//
//   - a three-way merge of their side leaves our version, or
//   - both sides have changed the file, one of our commits made their version, as a squash or a
//     rebase does, and none of theirs made ours.
//
// It depends only on the commit graph and the trees. It reads the trees of the tips and of the
// merge bases, and for the second case the change lists of the history index.

#pragma once

#include <map>

#include "server/checks/file_edits.h"

namespace weir::server {

using VersionMap = std::map<std::string, FileVersion, std::less<>>;  // By path.

bool has_version(const VersionMap& versions, std::string_view path, const FileVersion& version);

// A commit, or the merge of several that a workspace has not pushed.
struct MergeSide {
  CommitIds tips;
  CommitIds stored_tips;  // The nearest stored commits.
  CommitIds unstored_commits;

  static MergeSide from_stored(const CommitIds& tips) { return {tips, tips, {}}; }
};

class VersionComparison {
 public:
  // `objects` also has the unstored commits. Both must outlive it.
  VersionComparison(const StoredHistory& history, const git::ObjectSource& objects)
      : history_(history), objects_(objects) {}

  // The versions that a merge of `commits` has. A path with a conflict is left out. With no
  // commits, every file is absent.
  VersionMap read_versions(CommitIds commits, PathSet paths) const;

  // Those of `paths` that have the same version in the merges of two lists of commits.
  PathSet list_equal_paths(const CommitIds& commits, const CommitIds& other_commits,
                           const PathSet& paths) const;

  // Those of `paths` that have a version in the merge of `new_commits`, and another one or a
  // conflict in that of `old_commits`.
  PathSet list_updated_paths(const CommitIds& old_commits, const CommitIds& new_commits,
                             const PathSet& paths) const;

  // Those of `paths` whose version in `theirs`, which has one tip or none, `ours` does not include.
  PathSet list_missing_paths(const MergeSide& ours, const MergeSide& theirs,
                             const PathSet& paths) const;

  // Those of `paths` that are files in `theirs`, which has one tip, and whose version no commit has
  // made that `ours` has and `theirs` lacks.
  PathSet list_uncopied_paths(const MergeSide& ours, const MergeSide& theirs,
                              const PathSet& paths) const;

 private:
  // The paths of `versions` whose content is made by a commit that `side` has and `other` lacks.
  PathSet list_made_paths(const MergeSide& side, const MergeSide& other,
                          const VersionMap& versions) const;

  const StoredHistory& history_;
  const git::ObjectSource& objects_;
};

}  // namespace weir::server
