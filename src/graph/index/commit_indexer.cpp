#include "graph/index/commit_indexer.h"

#include <tbb/parallel_for.h>
#include <tbb/task_arena.h>

#include <algorithm>
#include <numeric>

#include "git/commit.h"
#include "graph/index/tree_changes.h"
#include "platform/memory_limit.h"
#include "util/error.h"
#include "util/hash_table_growth.h"
#include "util/outage.h"
#include "util/pipeline.h"

namespace weir::graph {
namespace {

// One thread compares this many consecutive commits, which share most of their trees.
constexpr size_t kCommitsPerBatch = 128;
// A real history has 1 to 2 changes for each object.
constexpr int64_t kIndexedPathsPerObject = 8;
// Ingest limits the parents of a push, but earlier releases did not. A commit with more parents
// than this is indexed only within a budget, which follows the object count and the memory limit.
constexpr size_t kMaxUnbudgetedParentCount = 128;
constexpr uint64_t kIndexedParentsPerObject = 8;
// A parent takes 4 bytes, but up to 64 while its block of the index file is written.
constexpr uint64_t kMemoryLimitBytesPerParent = 256;

struct NewCommit {
  Ordinal commit;
  Ordinal tree;
  int64_t commit_time;
  absl::InlinedVector<Ordinal, 2> parents;
  std::exception_ptr read_error;  // Set if the commit or one of its ancestors is unreadable.
};

class CommitIndexer {
 public:
  CommitIndexer(const storage::ObjectReader& reader, PathTable& paths, CommitGraph& graph)
      : reader_(reader),
        paths_(paths),
        graph_(graph),
        budget_(reader, kIndexedPathsPerObject),
        parent_count_(graph.get_parent_count()) {
    budget_.spend(graph.get_visited_path_count());
  }
  ~CommitIndexer() { graph_.set_visited_path_count(budget_.get_spent_count()); }

  // Parses `wave` in parallel, then its unknown parents, and so on.
  void read_commits(std::vector<Ordinal> wave) {
    while (!wave.empty()) {
      const size_t first = commits_.size();
      for (const Ordinal commit : wave) {
        reserve_next_slot(indexes_);
        if (!graph_.find_position(commit) && indexes_.emplace(commit, commits_.size()).second) {
          commits_.push_back({.commit = commit});
        }
      }
      tbb::parallel_for(tbb::blocked_range(first, commits_.size(), kCommitsPerBatch),
                        [&](const tbb::blocked_range<size_t>& range) {
                          for (size_t index = range.begin(); index < range.end(); ++index) {
                            parse_commit(commits_[index]);
                          }
                        });
      wave.clear();
      for (const NewCommit& commit : std::span(commits_).subspan(first)) {
        std::ranges::copy_if(commit.parents, std::back_inserter(wave),
                             [&](Ordinal parent) { return !indexes_.contains(parent); });
      }
    }
  }

  // Compares trees on all cores, and appends the results on one, parents first.
  void append_commits(const std::stop_token& stop_token) {
    std::vector<uint32_t> order = sort_topologically();
    const std::exception_ptr read_error = erase_unreadable_commits(order);
    std::span<const uint32_t> remaining = order;
    const auto take_batch = [&]() -> std::optional<Batch> {
      if (remaining.empty() || stop_token.stop_requested()) {
        return std::nullopt;
      }
      const size_t count = std::min(kCommitsPerBatch, remaining.size());
      return Batch{std::exchange(remaining, remaining.subspan(count)).first(count)};
    };
    const auto compare_batch = [&](Batch& batch) {
      for (const uint32_t index : batch.indexes) {
        batch.changes.push_back(compare_with_parents(commits_[index]));
      }
    };
    const auto append_batch = [&](const Batch& batch) {
      for (size_t offset = 0; offset < batch.indexes.size(); ++offset) {
        append_commit(commits_[batch.indexes[offset]], batch.changes[offset]);
      }
    };
    // Starting the pipeline would wake other threads, and cost more than a small push does.
    if (order.size() <= kCommitsPerBatch) {
      Batch batch{order};
      compare_batch(batch);
      append_batch(batch);
    } else {
      run_pipeline<Batch>(take_batch, compare_batch, append_batch);
    }
    if (read_error) {
      std::rethrow_exception(read_error);
    }
  }

 private:
  struct Batch {
    std::span<const uint32_t> indexes;  // Into `commits_`.
    std::vector<std::optional<TreeChanges>> changes;
  };

  void parse_commit(NewCommit& commit) {
    if (const git::ObjectType type = reader_.get_type(commit.commit);
        type != git::ObjectType::commit) {
      throw Error(ErrorCode::invalid_input, "object {} is a {}, not a commit",
                  reader_.get_id(commit.commit), git::to_string(type));
    }
    storage::ContentPointer content;
    try {
      content = reader_.read_content(commit.commit);
    } catch (const Error& error) {
      if (!is_unreadable(error)) {
        throw;
      }
      commit.read_error = std::current_exception();
      return;
    }
    const git::Commit parsed = git::parse_commit(reader_.get_algorithm(), *content);
    commit.tree = reader_.get_ordinal(parsed.tree);
    commit.commit_time = parsed.get_commit_time();
    absl::InlinedVector<Ordinal, 2> parents;
    absl::flat_hash_set<Ordinal> seen_parents;
    for (const git::ObjectId& id : parsed.parents) {
      const Ordinal parent = reader_.get_ordinal(id);
      if (parsed.parents.size() > kMaxUnbudgetedParentCount) {
        reserve_next_slot(seen_parents);
        if (!seen_parents.insert(parent).second) {
          continue;
        }
      }
      parents.push_back(parent);
    }
    if (try_count_parents(parents.size())) {
      commit.parents = std::move(parents);
      return;
    }
    commit.read_error = std::make_exception_ptr(
        Error(ErrorCode::unavailable,
              "commit {} has {} parents, which the history index cannot hold within this node's "
              "memory limit",
              reader_.get_id(commit.commit), parents.size()));
  }

  // Returns false, and counts nothing, if a commit with `count` parents is past the budget.
  bool try_count_parents(uint64_t count) {
    const uint64_t total_count = parent_count_ += count;
    if (count <= kMaxUnbudgetedParentCount ||
        total_count <= (kIndexedParentsPerObject * reader_.get_ordinal_limit()) +
                           (read_memory_limit_bytes() / kMemoryLimitBytesPerParent)) {
      return true;
    }
    parent_count_ -= count;
    return false;
  }

  // Oldest first where ancestry allows it. Commits that are close in time are then close in
  // position, which is what lets a walk stop early.
  std::vector<uint32_t> sort_topologically() const {
    std::vector<uint32_t> stack(commits_.size());
    std::iota(stack.begin(), stack.end(), 0);
    std::ranges::stable_sort(stack, std::greater(),
                             [&](uint32_t index) { return commits_[index].commit_time; });
    enum class State : uint8_t { unvisited, expanded, emitted };
    std::vector<State> states(commits_.size(), State::unvisited);
    std::vector<uint32_t> order;
    while (!stack.empty()) {
      const uint32_t index = stack.back();
      if (states[index] != State::unvisited) {
        if (std::exchange(states[index], State::emitted) == State::expanded) {
          order.push_back(index);
        }
        stack.pop_back();
        continue;
      }
      states[index] = State::expanded;
      for (const Ordinal parent : commits_[index].parents) {
        if (const auto found = indexes_.find(parent); found != indexes_.end()) {
          stack.push_back(found->second);
        }
      }
    }
    return order;
  }

  // Also erases their descendants from `order`, which has parents first. Returns the first error.
  std::exception_ptr erase_unreadable_commits(std::vector<uint32_t>& order) {
    const auto unreadable = std::ranges::find_if(
        commits_, [](const NewCommit& commit) { return commit.read_error != nullptr; });
    if (unreadable == commits_.end()) {
      return nullptr;
    }
    for (const uint32_t index : order) {
      for (const Ordinal parent : commits_[index].parents) {
        const auto found = indexes_.find(parent);
        if (found != indexes_.end() && commits_[found->second].read_error) {
          commits_[index].read_error = unreadable->read_error;
        }
      }
    }
    std::erase_if(order, [&](uint32_t index) { return commits_[index].read_error != nullptr; });
    return unreadable->read_error;
  }

  std::optional<TreeChanges> compare_with_parents(const NewCommit& commit) {
    absl::InlinedVector<Ordinal, 2> parent_trees;
    for (const Ordinal parent : commit.parents) {
      const auto found = indexes_.find(parent);
      parent_trees.push_back(found != indexes_.end()
                                 ? commits_[found->second].tree
                                 : graph_.get_record(*graph_.find_position(parent)).tree);
    }
    std::ranges::sort(parent_trees);
    parent_trees.erase(std::ranges::unique(parent_trees).begin(), parent_trees.end());
    return compute_tree_changes(reader_, commit.tree, parent_trees, budget_);
  }

  void append_commit(const NewCommit& commit, const std::optional<TreeChanges>& tree_changes) {
    absl::InlinedVector<CommitPosition, 2> parents;
    for (const Ordinal parent : commit.parents) {
      parents.push_back(*graph_.find_position(parent));
    }
    const std::vector<Change> changes =
        tree_changes ? intern_paths(*tree_changes) : std::vector<Change>();
    graph_.append({.commit = commit.commit,
                   .tree = commit.tree,
                   .commit_time = commit.commit_time,
                   .parents = parents,
                   .has_changes = tree_changes.has_value()},
                  changes);
  }

  std::vector<Change> intern_paths(const TreeChanges& tree_changes) {
    std::vector<Change> changes;
    changes.reserve(tree_changes.items.size());
    for (const TreeChanges::Item& item : tree_changes.items) {
      const PathId path = item.depth == 0
                              ? kRootPath
                              : paths_.intern(changes[item.parent_index].path,
                                              tree_changes.get_name(item), item.is_tree);
      changes.push_back({item.object, path, item.is_tree, item.is_moved});
    }
    return changes;
  }

  const storage::ObjectReader& reader_;
  PathTable& paths_;
  CommitGraph& graph_;
  PathBudget budget_;
  std::atomic<uint64_t> parent_count_;  // Of `graph_` at the start, and of `commits_`.
  std::vector<NewCommit> commits_;
  absl::flat_hash_map<Ordinal, uint32_t> indexes_;  // Into `commits_`.
};

}  // namespace

void index_commits(const storage::ObjectReader& reader, std::vector<Ordinal> commits,
                   PathTable& paths, CommitGraph& graph, const std::stop_token& stop_token) {
  // The caller holds a lock, so this thread must not run an unrelated task that may need it.
  tbb::this_task_arena::isolate([&] {
    CommitIndexer indexer(reader, paths, graph);
    indexer.read_commits(std::move(commits));
    indexer.append_commits(stop_token);
  });
}

}  // namespace weir::graph
