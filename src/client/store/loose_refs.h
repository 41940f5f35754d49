// The file of one ref and its reflog. Writers hold the ref's lock.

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

Path get_loose_ref_path(const GitDirectory& directory, std::string_view name);

// Throws corruption for a malformed file.
std::optional<LooseRef> read_loose_ref(const GitDirectory& directory, std::string_view name);

// The names that start with `prefix`, without the per-worktree refs of a linked worktree.
std::set<std::string, std::less<>> list_loose_refs(const GitDirectory& directory,
                                                   std::string_view prefix);

// Removes the file and the reflog.
void remove_loose_ref(const GitDirectory& directory, std::string_view name);

// Removes the empty directories that deleted refs left where the file or the reflog belongs.
void remove_blocking_directories(const GitDirectory& directory, std::string_view name);

// Appends reflog entries that share one identity, time and message.
class ReflogWriter {
 public:
  // `directory` must outlive the writer.
  ReflogWriter(const GitDirectory& directory, std::string_view message);

  // Does nothing unless `name` is HEAD, a branch or a remote-tracking ref.
  void append(std::string_view name, const git::ObjectId& old_id,
              const git::ObjectId& new_id) const;

 private:
  const GitDirectory& directory_;
  std::string line_suffix_;
};

}  // namespace weir::client
