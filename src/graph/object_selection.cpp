// Why the change lists suffice. Take a selected commit, and an object at some path in its tree.
// Either the pair is in the commit's change list, or a parent has the same object at the same path.
// That parent is selected too, or the receiver has it; so by induction on position the pair is
// covered. A commit whose parents are cut off has no such parent, and its tree is read instead.

#include "graph/object_selection.h"

#include <algorithm>
#include <ranges>

#include "graph/query/content_collector.h"
#include "util/error.h"

namespace weir::graph {
namespace {

using storage::ObjectSet;

// A shallow commit is compared with this many of the newest commits that the receiver has, and with
// the nearest.
constexpr size_t kMaxHaveBaseCount = 3;

// A checkpoint is this many first parents below the newest want. It is then on a long-lived branch
// even if the want is on a topic branch, and survives most force-pushes.
constexpr size_t kCheckpointDistance = 512;
// A checkpoint is replaced once the history has grown by this fraction of it.
constexpr CommitPosition kMaxCheckpointLagDivisor = 32;

// Objects with their tags peeled, by type.
struct PeeledObjects {
  ObjectSet all;  // With the tags.
  CommitList commits;
  std::vector<Ordinal> trees;
};

PeeledObjects peel_objects(const storage::ObjectReader& reader, HistoryIndex& index,
                           std::span<const Ordinal> objects) {
  PeeledObjects peeled;
  std::vector<Ordinal> all;
  std::vector<Ordinal> commits;
  for (const Ordinal object : objects) {
    const Ordinal target = index.get_tags().peel(reader, object, &all);
    all.push_back(target);
    const git::ObjectType type = reader.get_type(target);
    if (type == git::ObjectType::commit) {
      commits.push_back(target);
    } else if (type == git::ObjectType::tree) {
      peeled.trees.push_back(target);
    }
  }
  std::ranges::sort(all);
  peeled.all.addMany(all.size(), all.data());
  peeled.commits = index.get_positions(reader, commits);
  return peeled;
}

class Selector {
 public:
  Selector(const storage::ObjectReader& reader, HistoryIndex& index,
           const SelectionRequest& request)
      : reader_(reader),
        index_(index),
        graph_(index.get_graph()),
        request_(request),
        wants_(peel_objects(reader, index, request.wants)),
        haves_(peel_objects(reader, index, request.haves)) {
    const CommitList shallow = index.get_positions(reader, request.shallow_commits);
    range_ = {wants_.commits, haves_.commits, {shallow.begin(), shallow.end()}};
  }

  ObjectSet select() const {
    const auto [checkpoint, commits] = list_commits_after_checkpoint();
    ObjectSet objects = select_content(commits, wants_.trees);
    if (checkpoint) {
      objects |= checkpoint->content;
    }
    if (request_.filter.keeps_type(git::ObjectType::commit)) {
      objects |= collect_commits(commits);
      if (checkpoint) {
        objects |= checkpoint->commits;
      }
    }
    objects -= haves_.all;
    objects |= wants_.all;
    return objects;
  }

 private:
  using CheckpointPointer = SelectionCheckpoints::ValuePointer;

  // Returns a checkpoint that the wants reach, or null, and the commits of the range outside it.
  std::pair<CheckpointPointer, CommitList> list_commits_after_checkpoint() const {
    const std::optional<CommitPosition> position = choose_checkpoint_position();
    if (!position) {
      return {nullptr, list_commits(graph_, range_)};
    }
    const auto list_after = [&](const SelectionCheckpoint& checkpoint) {
      return list_commits(graph_,
                          {.included = wants_.commits, .known_commits = &checkpoint.commits});
    };
    const std::pair key(request_.filter.to_spec(), request_.sparse_blobs);
    CheckpointPointer checkpoint = index_.get_checkpoints().find(key);
    if (checkpoint &&
        *position <= checkpoint->position + checkpoint->position / kMaxCheckpointLagDivisor) {
      CommitList commits = list_after(*checkpoint);
      if (is_reached(checkpoint->position, commits)) {
        return {checkpoint, std::move(commits)};
      }
    }
    const CommitList commits = list_commits(graph_, {.included = {*position}});
    checkpoint = std::make_shared<SelectionCheckpoint>(
        SelectionCheckpoint{*position, collect_commits(commits), select_content(commits, {})});
    index_.get_checkpoints().insert(
        key, checkpoint,
        checkpoint->commits.getSizeInBytes() + checkpoint->content.getSizeInBytes());
    return {checkpoint, list_after(*checkpoint)};
  }

  // Only a whole history under one rule is the union of its parts.
  std::optional<CommitPosition> choose_checkpoint_position() const {
    if (!request_.haves.empty() || !range_.shallow.empty() || wants_.commits.empty() ||
        make_rules().size() > 1) {
      return std::nullopt;
    }
    CommitPosition position = std::ranges::max(wants_.commits);
    for (size_t step = 0; step < kCheckpointDistance; ++step) {
      const auto& parents = graph_.get_record(position).parents;
      if (parents.empty()) {
        return std::nullopt;
      }
      position = parents.front();
    }
    return position;
  }

  // Whether `position` is a want or a parent of one of `commits`.
  bool is_reached(CommitPosition position, const CommitList& commits) const {
    return std::ranges::count(wants_.commits, position) > 0 ||
           std::ranges::any_of(commits, [&](CommitPosition child) {
             return std::ranges::count(graph_.get_record(child).parents, position) > 0;
           });
  }

  ObjectSet collect_commits(const CommitList& commits) const {
    OrdinalCollector collector(reader_.get_ordinal_limit());
    for (const CommitPosition position : commits) {
      collector.add(graph_.get_record(position).commit);
    }
    return collector.finish();
  }

  // Git keeps an object that each part of a filter keeps, even if at different paths. Each part
  // that depends on the path therefore has its own pass.
  std::vector<PathRule> make_rules() const {
    std::vector<PathRule> rules;
    rules.reserve(request_.sparse_blobs.size() + 1);
    for (const Ordinal blob : request_.sparse_blobs) {
      rules.push_back({.sparse = index_.get_sparse_matcher(reader_, blob)});
    }
    if (rules.empty() || request_.filter.tree_depth_limit) {
      rules.push_back({.depth_limit = request_.filter.tree_depth_limit});
    }
    return rules;
  }

  // The trees and blobs of `commits`, which descend, and those below `trees`.
  ObjectSet select_content(const CommitList& commits, std::span<const Ordinal> trees) const {
    const std::vector<PathRule> rules = make_rules();
    ObjectSet objects = collect_content(commits, trees, rules.front());
    for (const PathRule& rule : rules | std::views::drop(1)) {
      objects &= collect_content(commits, trees, rule);
    }
    if (!haves_.trees.empty() && rules.front().is_path_independent()) {
      ContentCollector collector(reader_, index_.get_paths(), request_.filter, {});
      collector.add_trees(haves_.trees, {});
      objects -= collector.finish();
    }
    return objects;
  }

  ObjectSet collect_content(const CommitList& commits, std::span<const Ordinal> trees,
                            const PathRule& rule) const {
    ContentCollector collector(reader_, index_.get_paths(), request_.filter, rule);
    if (collector.keeps_nothing()) {
      return {};
    }
    std::vector<Ordinal> whole_trees;
    std::vector<Ordinal> base_trees;
    size_t have_base_count = 0;
    ChangeReader change_reader = graph_.open_change_reader();
    for (const CommitPosition position : std::views::reverse(commits)) {
      const CommitRecord& record = graph_.get_record(position);
      if (record.has_changes && (record.parents.empty() || !range_.shallow.contains(position))) {
        if (const auto changes = change_reader.try_read(record.changes)) {
          collector.add_changes(*changes);
          continue;
        }
      }
      if (base_trees.empty()) {
        base_trees = list_have_trees(position);
        have_base_count = base_trees.size();
      }
      if (record.commit != request_.commit_without_content &&
          (base_trees.empty() || !collector.try_add_difference(record.tree, base_trees))) {
        whole_trees.push_back(record.tree);
      }
      // The next such commit, perhaps on another branch, probably has most of this tree.
      base_trees.resize(have_base_count);
      base_trees.push_back(record.tree);
    }
    collector.add_trees(trees, whole_trees);
    return collector.finish();
  }

  std::vector<Ordinal> list_have_trees(CommitPosition target) const {
    if (haves_.commits.empty()) {
      return {};
    }
    const CommitPosition nearest = find_nearest_commit(graph_, target, haves_.commits);
    CommitList newest(std::min(kMaxHaveBaseCount, haves_.commits.size()));
    std::ranges::partial_sort_copy(haves_.commits, newest, std::greater());
    std::erase(newest, nearest);
    std::vector<Ordinal> trees = {graph_.get_record(nearest).tree};
    for (const CommitPosition position : newest) {
      trees.push_back(graph_.get_record(position).tree);
    }
    return trees;
  }

  const storage::ObjectReader& reader_;
  HistoryIndex& index_;
  const CommitGraph& graph_;
  const SelectionRequest& request_;
  const PeeledObjects wants_;
  const PeeledObjects haves_;
  CommitRange range_;
};

}  // namespace

CommitList peel_to_commits(const storage::ObjectReader& reader, HistoryIndex& index,
                           std::span<const Ordinal> objects) {
  return peel_objects(reader, index, objects).commits;
}

ObjectSet select_objects(const storage::ObjectReader& reader, HistoryIndex& index,
                         const SelectionRequest& request) {
  if (request.sparse_blobs.size() != request.filter.sparse_expressions.size()) {
    throw Error(ErrorCode::invalid_input, "filter {} is not supported in this request",
                request.filter.to_spec());
  }
  return Selector(reader, index, request).select();
}

}  // namespace weir::graph
