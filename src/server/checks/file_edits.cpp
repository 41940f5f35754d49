#include "server/checks/file_edits.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <iterator>

#include "git/commit.h"
#include "git/tree_diff.h"
#include "server/metrics/work_counters.h"
#include "util/path_text.h"

namespace weir::server {
namespace {

FileVersion to_version(const git::TreeEntry* entry) {
  return entry != nullptr ? FileVersion({entry->mode, entry->id}) : std::nullopt;
}

}  // namespace

PathSet unite_paths(std::initializer_list<PathSet> path_sets) {
  PathSet all_paths;
  for (const PathSet& paths : path_sets) {
    all_paths.insert(paths.begin(), paths.end());
  }
  return all_paths;
}

PathSet intersect_paths(const PathSet& paths, const PathSet& other_paths) {
  if (paths.size() > other_paths.size()) {
    return intersect_paths(other_paths, paths);
  }
  PathSet common_paths = paths;
  std::erase_if(common_paths, [&](const std::string& path) { return !other_paths.contains(path); });
  return common_paths;
}

void erase_paths(PathSet& paths, const PathSet& erased_paths) {
  for (const std::string& path : intersect_paths(paths, erased_paths)) {
    paths.erase(path);
  }
}

FileVersion find_file(const git::ObjectSource& objects, const git::ObjectId& tree,
                      std::string_view path) {
  const FileVersion entry = git::find_path(objects, tree, path);
  return entry && entry->mode != git::kModeTree ? entry : std::nullopt;
}

void visit_edits(const git::ObjectSource& objects, const git::ObjectId& tree,
                 std::span<const git::ObjectId> parent_trees, PathSelector select,
                 EditVisitor visit) {
  const git::ObjectId first_parent =
      parent_trees.empty() ? git::ObjectId(objects.get_algorithm()) : parent_trees.front();
  const auto other_parents = parent_trees.subspan(parent_trees.empty() ? 0 : 1);
  git::diff_trees(objects, first_parent, tree, [&](const git::TreeChange& change) {
    if (!select(change.path, change.is_tree())) {
      return false;
    }
    const FileVersion version = to_version(change.new_entry);
    const bool is_inherited = std::ranges::any_of(other_parents, [&](const git::ObjectId& parent) {
      return version == (change.is_tree() ? git::find_path(objects, parent, change.path)
                                          : find_file(objects, parent, change.path));
    });
    if (!is_inherited && !change.is_tree()) {
      visit(change.path, version);
    }
    return !is_inherited;
  });
}

void visit_commit_edits(const git::ObjectSource& objects, const git::ObjectId& commit,
                        PathSelector select, EditVisitor visit) {
  const Bytes content = objects.read(commit, git::ObjectType::commit);
  const git::Commit parsed = git::parse_commit(objects.get_algorithm(), content);
  std::vector<git::ObjectId> parent_trees;
  for (const git::ObjectId& parent : parsed.parents) {
    parent_trees.push_back(git::peel_to_tree(objects, parent));
  }
  visit_edits(objects, parsed.tree, parent_trees, select, visit);
}

PathSet list_differing_paths(const git::ObjectSource& objects, const PathSet& paths,
                             const git::ObjectId& commit, const git::ObjectId& other_commit) {
  PathSet differing_paths;
  visit_edits(objects, git::peel_to_tree(objects, commit),
              {{git::peel_to_tree(objects, other_commit)}}, select_paths(paths),
              [&](std::string_view path, const FileVersion& /*version*/) {
                differing_paths.emplace(path);
              });
  return differing_paths;
}

std::optional<git::ObjectType> StoredHistory::find_type(const git::ObjectId& id) const {
  const std::optional<storage::Ordinal> ordinal = reader_.find(id);
  return ordinal ? std::optional(reader_.get_type(*ordinal)) : std::nullopt;
}

std::optional<git::Object> StoredHistory::try_read(const git::ObjectId& id) const {
  const std::optional<storage::Ordinal> ordinal = reader_.find(id);
  if (!ordinal) {
    return std::nullopt;
  }
  ++get_work_counters().checked_object_count;
  return git::Object{reader_.get_type(*ordinal), *reader_.read_content(*ordinal)};
}

bool StoredHistory::has_commit(const git::ObjectId& id) const {
  return find_type(id) == git::ObjectType::commit;
}

graph::CommitList StoredHistory::get_positions(std::span<const git::ObjectId> ids) const {
  return history_.find_positions(reader_, ids);
}

CommitIds StoredHistory::get_ids(const graph::CommitList& positions) const {
  CommitIds ids;
  for (const graph::CommitPosition position : positions) {
    ids.push_back(reader_.get_id(history_.get_graph().get_record(position).commit));
  }
  return ids;
}

CommitIds StoredHistory::list_merge_bases(std::span<const git::ObjectId> commits,
                                          std::span<const git::ObjectId> other_commits) const {
  const graph::CommitGraph& graph = history_.get_graph();
  const auto add_parents = [&](const graph::CommitList& children, graph::CommitList& parents) {
    for (const graph::CommitPosition child : children) {
      std::ranges::copy(graph.get_record(child).parents, std::back_inserter(parents));
    }
  };
  graph::CommitList boundary = get_positions(commits);
  const graph::CommitList exclusive =
      graph::list_commits(graph, {.included = boundary, .excluded = get_positions(other_commits)});
  add_parents(exclusive, boundary);
  std::erase_if(boundary, [&](graph::CommitPosition position) {
    return std::ranges::binary_search(exclusive, position, std::greater());
  });
  graph::CommitRange bases{.included = boundary};
  add_parents(boundary, bases.excluded);
  return get_ids(graph::list_commits(graph, bases));
}

void StoredHistory::visit_added_blobs(std::span<const git::ObjectId> commits,
                                      std::span<const git::ObjectId> blobs,
                                      EditVisitor visit) const {
  absl::flat_hash_set<storage::Ordinal> ordinals;
  for (const std::optional<storage::Ordinal>& ordinal : reader_.find_all(blobs)) {
    if (ordinal) {
      ordinals.insert(*ordinal);
    }
  }
  const graph::CommitGraph& graph = history_.get_graph();
  const graph::PathTable& paths = history_.get_paths();
  graph::ChangeReader change_reader = graph.open_change_reader();
  for (const graph::CommitPosition position : get_positions(commits)) {
    const auto changes = change_reader.read_or_skip(graph.get_record(position).changes);
    absl::flat_hash_map<graph::PathId, std::set<std::string_view>> names_by_directory;
    for (const graph::Change& change : changes) {
      if (!change.is_tree && ordinals.contains(change.object)) {
        const graph::PathTable::Entry& entry = paths.get_entry(change.path);
        names_by_directory[entry.parent].insert(entry.name);
      }
    }
    // A list has no modes, but it has the directory of each of its files.
    for (const graph::Change& change : changes) {
      const auto names = names_by_directory.find(graph::PathId{change.path});
      if (names == names_by_directory.end()) {
        continue;
      }
      const std::string directory = paths.get_text(change.path);
      const Bytes content = read(reader_.get_id(change.object), git::ObjectType::tree);
      for (const git::TreeEntry& entry : git::TreeView(get_algorithm(), content)) {
        if (entry.is_blob() && names->second.contains(entry.name)) {
          visit(join_path(directory, entry.name), to_version(&entry));
        }
      }
    }
  }
}

CommitIds StoredHistory::list_commits(std::span<const git::ObjectId> included,
                                      std::span<const git::ObjectId> excluded) const {
  return get_ids(graph::list_commits(history_.get_graph(), {.included = get_positions(included),
                                                            .excluded = get_positions(excluded)}));
}

}  // namespace weir::server
