#include "graph/delta_bases.h"

#include <algorithm>

#include "git/tree_diff.h"
#include "util/outage.h"

namespace weir::graph {
namespace {

class BaseFinder {
 public:
  BaseFinder(const storage::ObjectReader& reader, HistoryIndex& index,
             const SelectionRequest& request, const storage::ObjectSet& selected)
      : reader_(reader),
        graph_(index.get_graph()),
        paths_(index.get_paths()),
        selected_(selected),
        commits_(get_commit_positions(index, selected)),
        haves_(get_commit_positions(index, request.haves)) {
    const CommitList shallow = get_commit_positions(index, request.shallow_commits);
    shallow_.insert(shallow.begin(), shallow.end());
  }

  storage::DeltaBases find_bases() && {
    if (commits_.empty() || haves_.empty()) {
      return {};
    }
    const Ordinal base_tree = graph_.get_record(choose_base_commit()).tree;
    pair_changes(base_tree);
    // Its change list is absent, or relative to parents that the receiver does not get.
    const CommitPosition newest = std::ranges::max(commits_);
    if (shallow_.contains(newest) || !graph_.get_record(newest).has_changes) {
      pair_trees(graph_.get_record(newest).tree, base_tree);
    }
    return std::move(bases_);
  }

 private:
  // A directory, whether the entry is a tree, and the entry's name.
  using EntryKey = std::tuple<PathId, bool, std::string_view>;

  template <typename Objects>
  CommitList get_commit_positions(HistoryIndex& index, const Objects& objects) const {
    std::vector<Ordinal> commits;
    for (const Ordinal object : objects) {
      if (reader_.get_type(object) == git::ObjectType::commit) {
        commits.push_back(object);
      }
    }
    return index.get_positions(reader_, commits);
  }

  // The receiver has each parent that is not selected. The newest have may be on another branch, so
  // it is the base only if there is no such parent, as when a shallow clone is deepened.
  CommitPosition choose_base_commit() const {
    std::optional<CommitPosition> base;
    for (const CommitPosition position : commits_) {
      for (const CommitPosition parent : graph_.get_record(position).parents) {
        if (!shallow_.contains(position) && !selected_.contains(graph_.get_record(parent).commit)) {
          base = std::max(base.value_or(parent), parent);
        }
      }
    }
    return base.value_or(std::ranges::max(haves_));
  }

  void visit_changes(absl::FunctionRef<void(const Change&)> visit) const {
    ChangeReader change_reader = graph_.open_change_reader();
    for (const CommitPosition position : commits_) {
      for (const Change& change : change_reader.read_or_skip(graph_.get_record(position).changes)) {
        visit(change);
      }
    }
  }

  void pair_changes(Ordinal base_tree) {
    const absl::flat_hash_map<PathId, Ordinal> old_objects = read_changed_paths(base_tree);
    visit_changes([&](const Change& change) {
      if (const auto old_object = old_objects.find(change.path); old_object != old_objects.end()) {
        try_add_pair(change.object, old_object->second);
      }
    });
  }

  // Returns the object that `base_tree` has at each changed path. It reads only directories that
  // hold such a path.
  absl::flat_hash_map<PathId, Ordinal> read_changed_paths(Ordinal base_tree) const {
    absl::flat_hash_map<EntryKey, PathId> changed_paths;
    absl::flat_hash_set<PathId> parents;
    visit_changes([&](const Change& change) {
      if (change.path != kRootPath) {
        const PathTable::Entry& entry = paths_.get_entry(change.path);
        changed_paths.try_emplace({entry.parent, entry.is_directory, entry.name}, change.path);
        parents.insert(entry.parent);
      }
    });
    absl::flat_hash_map<PathId, Ordinal> objects = {{kRootPath, base_tree}};
    for (std::vector<PathId> pending = {kRootPath}; !pending.empty();) {
      const PathId directory = pending.back();
      pending.pop_back();
      const storage::ContentPointer content = reader_.read_content(objects.at(directory));
      for (const git::TreeEntry& entry : git::TreeView(reader_.get_algorithm(), *content)) {
        const auto path = changed_paths.find(EntryKey{directory, entry.is_tree(), entry.name});
        if (path != changed_paths.end() && !entry.is_gitlink() &&
            objects.emplace(path->second, reader_.get_ordinal(entry.id)).second &&
            parents.contains(path->second)) {
          pending.push_back(path->second);
        }
      }
    }
    return objects;
  }

  void pair_trees(Ordinal root_tree, Ordinal base_root_tree) {
    std::vector<std::pair<Ordinal, Ordinal>> pending = {{root_tree, base_root_tree}};
    absl::flat_hash_set<Ordinal> visited;
    const auto pair_entries = [&](const git::TreeEntry* old_entry, const git::TreeEntry* entry) {
      if (old_entry == nullptr || entry == nullptr) {
        return;
      }
      if (entry->is_tree()) {
        pending.emplace_back(reader_.get_ordinal(entry->id), reader_.get_ordinal(old_entry->id));
      } else if (entry->is_blob() && old_entry->is_blob()) {
        try_add_pair(reader_.get_ordinal(entry->id), reader_.get_ordinal(old_entry->id));
      }
    };
    while (!pending.empty()) {
      const auto [tree, base] = pending.back();
      pending.pop_back();
      if (selected_.contains(tree) && visited.insert(tree).second) {
        try_add_pair(tree, base);
        git::diff_tree_entries(reader_.get_algorithm(), *reader_.read_content(base),
                               *reader_.read_content(tree), pair_entries);
      }
    }
  }

  // A selected base may itself be sent as a delta against `object`, which would be a cycle.
  void try_add_pair(Ordinal object, Ordinal base) {
    if (selected_.contains(object) && !selected_.contains(base)) {
      bases_.try_emplace(object, base);
    }
  }

  const storage::ObjectReader& reader_;
  const CommitGraph& graph_;
  const PathTable& paths_;
  const storage::ObjectSet& selected_;
  const CommitList commits_;  // Of `selected_`.
  const CommitList haves_;
  CommitSet shallow_;
  storage::DeltaBases bases_;
};

}  // namespace

storage::DeltaBases find_delta_bases(const storage::ObjectReader& reader, HistoryIndex& index,
                                     const SelectionRequest& request,
                                     const storage::ObjectSet& selected) {
  if (request.haves.empty() || !request.filter.keeps_everything() ||
      selected.cardinality() > kMaxThinPackObjectCount) {
    return {};
  }
  storage::DeltaBases bases;
  run_unless_unreadable([&] { bases = BaseFinder(reader, index, request, selected).find_bases(); });
  return bases;
}

}  // namespace weir::graph
