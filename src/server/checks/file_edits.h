// What locks regard as an edit: a file whose content, mode or existence differs from every parent.
// A rename is an edit of both names.

#pragma once

#include <set>

#include "git/object_walk.h"
#include "graph/history_index.h"

namespace weir::server {

using PathSet = std::set<std::string, std::less<>>;

using CommitIds = std::vector<git::ObjectId>;

PathSet unite_paths(std::initializer_list<PathSet> path_sets);
PathSet intersect_paths(const PathSet& paths, const PathSet& other_paths);
void erase_paths(PathSet& paths, const PathSet& erased_paths);

// Absent if there is no file at the path.
using FileVersion = std::optional<git::PathEntry>;

// Says whether to look at a changed file, or below a changed directory.
using PathSelector = absl::FunctionRef<bool(std::string_view path, bool is_directory)>;
using EditVisitor = absl::FunctionRef<void(std::string_view path, const FileVersion& version)>;

// The PathSelector for the files in `paths`, which is a sorted set of them or a map by them.
bool is_selected(const auto& paths, std::string_view path, bool is_directory) {
  if (!is_directory) {
    return paths.contains(path);
  }
  // '0' is the character after '/'.
  return paths.lower_bound(std::string(path) + '/') != paths.lower_bound(std::string(path) + '0');
}

auto select_paths(const auto& paths) {
  return [&paths](std::string_view path, bool is_directory) {
    return is_selected(paths, path, is_directory);
  };
}

FileVersion find_file(const git::ObjectSource& objects, const git::ObjectId& tree,
                      std::string_view path);

// Visits the selected files of `tree` that differ from each of `parent_trees`. It reads only the
// changed directories that are selected.
void visit_edits(const git::ObjectSource& objects, const git::ObjectId& tree,
                 std::span<const git::ObjectId> parent_trees, PathSelector select,
                 EditVisitor visit);

// The same for `commit` and its parents.
void visit_commit_edits(const git::ObjectSource& objects, const git::ObjectId& commit,
                        PathSelector select, EditVisitor visit);

// Those of `paths` whose versions differ between two commits.
PathSet list_differing_paths(const git::ObjectSource& objects, const PathSet& paths,
                             const git::ObjectId& commit, const git::ObjectId& other_commit);

// The stored commits of a repository, by id. The arguments must outlive it. Thread-safe.
class StoredHistory final : public git::ObjectSource {
 public:
  StoredHistory(const storage::ObjectReader& reader, graph::HistoryIndex& history)
      : reader_(reader), history_(history) {}

  git::HashAlgorithm get_algorithm() const override { return reader_.get_algorithm(); }
  std::optional<git::ObjectType> find_type(const git::ObjectId& id) const override;
  // Throws limit_exceeded past storage::kMaxBufferedObjectBytes.
  std::optional<git::Object> try_read(const git::ObjectId& id) const override;

  bool has_commit(const git::ObjectId& id) const;

  // The commits that `included` reach and `excluded` do not, children before parents. Ids that are
  // not stored commits are ignored.
  CommitIds list_commits(std::span<const git::ObjectId> included,
                         std::span<const git::ObjectId> excluded) const;

  // The commits that both `commits` and `other_commits` reach, except for ancestors of others.
  CommitIds list_merge_bases(std::span<const git::ObjectId> commits,
                             std::span<const git::ObjectId> other_commits) const;

  // Visits the edits by `commits` that put one of `blobs` at a path where no parent has it. It
  // scans the change lists, and reads only the directories of such edits. It misses changes of the
  // mode alone, and the edits of a commit that has no list. It is fastest in the order of
  // list_commits().
  void visit_added_blobs(std::span<const git::ObjectId> commits,
                         std::span<const git::ObjectId> blobs, EditVisitor visit) const;

  // The graph position of each of `ids` that is a stored commit, in the same order.
  graph::CommitList get_positions(std::span<const git::ObjectId> ids) const;

 private:
  CommitIds get_ids(const graph::CommitList& positions) const;

  const storage::ObjectReader& reader_;
  graph::HistoryIndex& history_;
};

}  // namespace weir::server
