#include "server/diff/tree_selection.h"

#include <algorithm>

#include "util/outage.h"

namespace weir::server {
namespace {

// A larger fetch is mostly other history.
constexpr uint64_t kMaxObjectCount = 200'000;

// A longer history has mostly been compacted into deltas, which the client stores as they are.
constexpr size_t kMaxEditedCommitCount = 256;
// The trees that a client builds from the edits of single commits, and stores whole.
constexpr uint64_t kMinEditedTreeBytes = 32 * kKibibyte;
constexpr uint64_t kMaxEditedTreeBytes = 8 * kMebibyte;
// In trees and blobs. A larger commit has too many edits to be inlined.
constexpr uint64_t kMaxEditedChangeCount = 1024;

storage::Ordinal get_root(const storage::ObjectReader& reader, const graph::CommitGraph& graph,
                          graph::CommitPosition position) {
  return get_tree_ordinal(reader, reader.get_id(graph.get_record(position).tree));
}

// Returns null if a tree is too large to cut, or if its base is unreadable. It can still be
// selected without a cut.
std::shared_ptr<const TreeCut> try_cut_trees(const TreeEncoder& encoder, TreeOrdinals roots) {
  try {
    return cut_trees(encoder, roots);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::limit_exceeded && !is_unreadable(error)) {
      throw;
    }
    return nullptr;
  }
}

// The same, and null if the trees are few.
std::shared_ptr<const TreeCut> cut_if_many(const TreeEncoder& encoder, TreeOrdinals roots) {
  std::shared_ptr<const TreeCut> cut = try_cut_trees(encoder, roots);
  return cut && cut->trees.size() >= kMinBundledTreeCount ? cut : nullptr;
}

// Returns runs whose difference may be most of `objects`, the widest first: across
// all large commits, which every client from before them shares; across the whole run of commits,
// if none is large; and across the largest commit.
std::vector<CommitRun> list_candidate_runs(const storage::ObjectReader& reader,
                                           const graph::CommitGraph& graph,
                                           const storage::ObjectSet& objects) {
  const auto count_changes = [&](graph::CommitPosition position) -> uint64_t {
    const graph::CommitRecord& commit = graph.get_record(position);
    return commit.has_changes ? commit.changes.count : UINT64_MAX;
  };
  std::vector<graph::CommitPosition> commits;
  for (const storage::Ordinal ordinal : objects) {
    if (reader.get_type(ordinal) == git::ObjectType::commit) {
      const graph::CommitPosition position = graph.find_position(ordinal).value();
      if (!graph.get_record(position).parents.empty()) {
        commits.push_back(position);
      }
    }
  }
  if (commits.empty()) {
    return {};
  }
  const graph::CommitPosition largest = std::ranges::max(commits, {}, count_changes);
  if (count_changes(largest) > kMinBundledTreeCount) {
    std::erase_if(commits,
                  [&](auto position) { return count_changes(position) <= kMinBundledTreeCount; });
  }
  const auto make_run = [&](graph::CommitPosition oldest, graph::CommitPosition newest) {
    return CommitRun{oldest,
                     {get_root(reader, graph, graph.get_record(oldest).parents.front()),
                      get_root(reader, graph, newest)}};
  };
  const auto [oldest, newest] = std::ranges::minmax(commits);
  return {make_run(oldest, newest), make_run(largest, largest)};
}

}  // namespace

std::optional<TreeMove> find_boundary_move(const storage::ObjectReader& reader,
                                           graph::HistoryIndex& history, storage::Ordinal commit,
                                           const graph::SelectionRequest& selection) {
  if (selection.filter.to_spec() != "blob:none") {
    return std::nullopt;
  }
  const graph::CommitPosition target = history.get_positions(reader, {&commit, 1}).front();
  const graph::CommitList haves = graph::peel_to_commits(reader, history, selection.haves);
  const graph::CommitGraph& graph = history.get_graph();
  TreeMove move{.target_commit = commit, .roots = {.target = get_root(reader, graph, target)}};
  if (!haves.empty()) {
    const graph::CommitPosition base = graph::find_nearest_commit(graph, target, haves);
    move.base_commit = graph.get_record(base).commit;
    move.roots.base = get_root(reader, graph, base);
  }
  return move;
}

storage::ObjectSet select_objects_with_cut(const TreeEncoder& encoder, graph::HistoryIndex& history,
                                           graph::SelectionRequest selection,
                                           const std::optional<TreeMove>& move) {
  const std::shared_ptr<const TreeCut> cut = move ? cut_if_many(encoder, move->roots) : nullptr;
  if (!cut) {
    return graph::select_objects(encoder.get_reader(), history, selection);
  }
  selection.commit_without_content = move->target_commit;
  return graph::select_objects(encoder.get_reader(), history, selection) | collect_trees(*cut);
}

std::optional<CommitRun> find_large_run(const TreeEncoder& encoder, graph::HistoryIndex& history,
                                        const storage::ObjectSet& objects) {
  const uint64_t object_count = objects.cardinality();
  if (object_count < kMinBundledTreeCount || object_count > kMaxObjectCount) {
    return std::nullopt;
  }
  // The other objects may be stored as deltas on these trees, and must then be sent whole.
  const uint64_t min_count = std::max(kMinBundledTreeCount, (object_count + 1) / 2);
  for (const CommitRun& run :
       list_candidate_runs(encoder.get_reader(), history.get_graph(), objects)) {
    const std::shared_ptr<const TreeCut> cut = cut_if_many(encoder, run.roots);
    const uint64_t shared_count = cut ? objects.and_cardinality(collect_trees(*cut)) : 0;
    if (shared_count >= min_count && 2 * shared_count >= cut->trees.size()) {
      return run;
    }
  }
  return std::nullopt;
}

TreeCut cut_commit_trees(const TreeEncoder& encoder, graph::HistoryIndex& history,
                         const storage::ObjectSet& objects) {
  if (objects.cardinality() > kMaxObjectCount) {
    return {};
  }
  const storage::ObjectReader& reader = encoder.get_reader();
  const graph::CommitGraph& graph = history.get_graph();
  graph::CommitList commits;
  uint64_t tree_bytes = 0;
  for (const storage::Ordinal ordinal : objects) {
    const git::ObjectType type = reader.get_type(ordinal);
    if (type == git::ObjectType::commit) {
      commits.push_back(graph.find_position(ordinal).value());
    }
    tree_bytes += type == git::ObjectType::tree ? reader.get_size(ordinal) : 0;
    if (commits.size() > kMaxEditedCommitCount) {
      return {};
    }
  }
  if (tree_bytes < kMinEditedTreeBytes) {
    return {};
  }
  std::ranges::sort(commits);
  TreeCut result;
  uint64_t edited_bytes = 0;
  for (const graph::CommitPosition position : commits) {
    const graph::CommitRecord& commit = graph.get_record(position);
    if (edited_bytes >= kMaxEditedTreeBytes || commit.parents.size() != 1 || !commit.has_changes ||
        commit.changes.count > kMaxEditedChangeCount) {
      continue;
    }
    const std::shared_ptr<const TreeCut> cut = try_cut_trees(
        encoder,
        {get_root(reader, graph, commit.parents.front()), get_root(reader, graph, position)});
    if (cut && cut->pieces.size() == 1 && !cut->pieces.front().inlined.empty()) {
      wire::BundlePiece& piece = result.pieces.emplace_back(cut->pieces.front());
      edited_bytes += piece.content_bytes;
      piece.key.clear();
      piece.bundle_index = position;
      std::ranges::copy(cut->trees, std::back_inserter(result.trees));
    }
  }
  return edited_bytes >= kMinEditedTreeBytes ? std::move(result) : TreeCut();
}

storage::ObjectSet collect_trees(const TreeCut& cut) {
  return {cut.trees.size(), cut.trees.data()};
}

}  // namespace weir::server
