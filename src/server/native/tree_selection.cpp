#include "server/native/tree_selection.h"

#include <algorithm>

#include "server/native/shallow_selection.h"
#include "util/outage.h"

namespace weir::server {
namespace {

// Below this, the bytes saved are worth less than the extra request.
constexpr uint64_t kMinTreeCount = 256;
// A larger fetch is mostly other history.
constexpr uint64_t kMaxObjectCount = 200'000;

storage::Ordinal get_root(const storage::ObjectReader& reader, const graph::CommitGraph& graph,
                          graph::CommitPosition position) {
  return get_tree_ordinal(reader, reader.get_id(graph.get_record(position).tree));
}

// A tree that is too large to plan, or whose base is unreadable, can still be fetched as stored
// entries.
TreeSlicePlan plan_if_many(const TreeEncoder& encoder, TreeOrdinals roots) {
  try {
    TreeSlicePlan plan = plan_tree_slices(encoder, roots);
    return plan.trees.size() >= kMinTreeCount ? std::move(plan) : TreeSlicePlan();
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::limit_exceeded && !is_unreadable(error)) {
      throw;
    }
    return {};
  }
}

// Returns pairs of root trees whose difference may be most of `objects`, the widest first: across
// all large commits, which every client from before them shares; across the whole run of commits,
// if none is large; and across the largest commit.
std::vector<TreeOrdinals> list_candidate_runs(const storage::ObjectReader& reader,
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
  if (count_changes(largest) > kMinTreeCount) {
    std::erase_if(commits, [&](auto position) { return count_changes(position) <= kMinTreeCount; });
  }
  const auto make_pair = [&](graph::CommitPosition oldest, graph::CommitPosition newest) {
    return TreeOrdinals{get_root(reader, graph, graph.get_record(oldest).parents.front()),
                        get_root(reader, graph, newest)};
  };
  const auto [oldest, newest] = std::ranges::minmax(commits);
  return {make_pair(oldest, newest), make_pair(largest, largest)};
}

}  // namespace

TreeSlicePlan extract_boundary_trees(const TreeEncoder& encoder, graph::HistoryIndex& history,
                                     storage::Ordinal commit, graph::SelectionRequest& selection) {
  if (selection.filter.to_spec() != "blob:none") {
    return {};
  }
  const storage::ObjectReader& reader = encoder.get_reader();
  const graph::CommitPosition target = history.get_positions(reader, {&commit, 1}).front();
  const graph::CommitList haves = get_commit_positions(reader, history, selection.haves);
  const graph::CommitGraph& graph = history.get_graph();
  const storage::Ordinal base =
      haves.empty() ? kNoTree
                    : get_root(reader, graph, graph::find_nearest_commit(graph, target, haves));
  TreeSlicePlan plan = plan_if_many(encoder, {base, get_root(reader, graph, target)});
  if (!plan.slices.empty()) {
    selection.commit_without_content = commit;
  }
  return plan;
}

TreeSlicePlan plan_run_trees(const TreeEncoder& encoder, graph::HistoryIndex& history,
                             const storage::ObjectSet& objects) {
  const uint64_t object_count = objects.cardinality();
  if (object_count < kMinTreeCount || object_count > kMaxObjectCount) {
    return {};
  }
  // The other objects may be stored as deltas on these trees, and must then be sent whole.
  const uint64_t min_count = std::max(kMinTreeCount, (object_count + 1) / 2);
  for (const TreeOrdinals roots :
       list_candidate_runs(encoder.get_reader(), history.get_graph(), objects)) {
    TreeSlicePlan plan = plan_if_many(encoder, roots);
    const uint64_t shared_count = objects.and_cardinality(collect_trees(plan));
    if (shared_count >= min_count && 2 * shared_count >= plan.trees.size()) {
      return plan;
    }
  }
  return {};
}

storage::ObjectSet collect_trees(const TreeSlicePlan& plan) {
  return {plan.trees.size(), plan.trees.data()};
}

}  // namespace weir::server
