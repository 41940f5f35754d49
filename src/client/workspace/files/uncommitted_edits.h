// Finds the edits of given files that no branch has: those in the working tree or the index
// of any worktree, or in a stash.

#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <set>

#include "client/fetch/object_fetcher.h"

namespace weir::client {

// The files among `paths` that differ between two commits. A zero id has no files.
std::set<std::string> list_changed_files(const git::ObjectSource& objects,
                                         const git::ObjectId& old_commit,
                                         const git::ObjectId& new_commit,
                                         const std::set<std::string>& paths);

// The files among `paths` that are modified, staged, deleted or new, whatever the index's bits say.
// Each has the root of a worktree with the edit, or an empty path for that of `repository`.
std::map<std::string, Path> find_uncommitted_edits(LocalRepository& repository,
                                                   ObjectFetcher& fetcher,
                                                   const std::set<std::string>& paths);

// The same, with a call of `visit` for each edit before it reads the next worktree.
void visit_uncommitted_edits(
    LocalRepository& repository, ObjectFetcher& fetcher, const std::set<std::string>& paths,
    absl::FunctionRef<void(const std::string& path, const Path& root)> visit);

// The commits of the working tree, the index and the untracked files, for every stash and for
// the autostash of a stopped merge or rebase. Each has the name of its stash.
std::vector<LocalRef> list_stash_commits(LocalRepository& repository);

// The files among `paths` that one of those commits edits, unless HEAD has the same version.
std::set<std::string> list_stashed_edits(LocalRepository& repository, ObjectFetcher& fetcher,
                                         const std::set<std::string>& paths);

}  // namespace weir::client
