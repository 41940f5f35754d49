// The files of one ref. Writers hold the ref's lock.

#pragma once

#include <set>
#include <string>

#include "client/store/git_directory.h"

namespace weir::client {

struct LooseRef {
  git::ObjectId id;
  std::string target;  // Not empty for a symbolic ref, whose `id` is unused.
};

// A full ref name, or HEAD or a name like it, such as ORIG_HEAD.
bool is_local_ref_name(std::string_view name);

// Whether each worktree has its own value. Such a ref is never packed.
bool is_per_worktree_ref(std::string_view name);

Path get_loose_ref_path(const GitDirectory& directory, std::string_view name);
Path get_reflog_path(const GitDirectory& directory, std::string_view name);

// Throws corruption for a malformed file.
std::optional<LooseRef> read_loose_ref(const GitDirectory& directory, std::string_view name);

// The names that start with `prefix`, without the per-worktree refs of a linked worktree. Where
// the file system ignores case, a name has the case of the packed ref that its file hides.
std::set<std::string, std::less<>> list_loose_refs(const GitDirectory& directory,
                                                   std::string_view prefix);

// Removes the empty directories that deleted refs left where the file or the reflog belongs.
void remove_blocking_directories(const GitDirectory& directory, std::string_view name);

}  // namespace weir::client
