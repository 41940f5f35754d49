#include "server/bundles/bundle_warmer.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "git/commit.h"
#include "graph/history_index.h"
#include "replication/model/refs.h"
#include "server/bundles/bundle_cutter.h"
#include "server/bundles/bundle_planner.h"
#include "server/diff/tree_cutter.h"

namespace weir::server {
namespace {

// On a busy branch, the moves within this time are taken together.
constexpr Milliseconds kFollowInterval{50};
constexpr std::chrono::minutes kIdleInterval{1};
constexpr uint64_t kMinLargeMoveBlobCount = 1000;
// Of other branches, for each repository and state.
constexpr size_t kMaxInspectedChangeCount = 256;
// The rest of the cores stay free for requests.
constexpr size_t kCoresPerThread = 4;

git::ObjectId read_root_tree(const storage::ObjectReader& reader, const git::ObjectId& commit) {
  return git::parse_commit(reader.get_algorithm(), *reader.read_content(reader.get_ordinal(commit)))
      .tree;
}

// Returns the merge base of the branch and `default_tip`, if `change` has added many files to the
// branch.
std::optional<git::ObjectId> find_base_of_large_push(Repository& repository,
                                                     const replication::RefChangeRecord& change,
                                                     const git::ObjectId& default_tip) {
  const std::array ids = {change.new_value, default_tip,
                          change.old_value.is_zero() ? default_tip : change.old_value};
  const storage::ObjectReader reader = repository.open_reader(ids);
  std::array<storage::Ordinal, ids.size()> ordinals{};
  std::ranges::transform(ids, ordinals.begin(),
                         [&](const auto& id) { return reader.get_ordinal(id); });
  const graph::CommitList tips = repository.get_history().get_positions(reader, ordinals);
  const graph::CommitGraph& graph = repository.get_history().get_graph();

  uint64_t change_count = 0;
  for (const graph::CommitPosition position :
       graph::list_commits(graph, {.included = {tips[0]}, .excluded = {tips[1], tips[2]}})) {
    const graph::CommitRecord& commit = graph.get_record(position);
    change_count += commit.has_changes ? commit.changes.count : kMinLargeMoveBlobCount;
  }
  if (change_count < kMinLargeMoveBlobCount) {
    return std::nullopt;
  }
  std::set<graph::CommitPosition> boundary;
  for (const graph::CommitPosition position :
       graph::list_commits(graph, {.included = {tips[0]}, .excluded = {tips[1]}})) {
    boundary.erase(position);
    const auto parents = graph.get_record(position).parents;
    boundary.insert(parents.begin(), parents.end());
  }
  if (boundary.empty()) {
    return std::nullopt;
  }
  return reader.get_id(graph.get_record(*boundary.rbegin()).commit);
}

// The bundles that a client gets for the move.
std::vector<TreePair> list_shared_bundles(graph::HistoryIndex& history,
                                          const storage::ObjectReader& reader,
                                          const git::ObjectId& base, const git::ObjectId& target) {
  const graph::CommitList commits = history.get_positions(
      reader, std::array{reader.get_ordinal(base), reader.get_ordinal(target)});
  return plan_tree_pairs(history, reader, {.base = commits[0], .target = commits[1]});
}

// Returns the size of the records.
uint64_t cache_piece_deltas(SliceCaches& caches, const ServablePiece& piece) {
  TreeDiffer differ(piece.repository.get_id(), piece.reader, caches.diffs);
  std::vector<ChangedBlob> blobs = piece.parsed_key.list_blobs(piece.reader, differ);
  std::erase_if(blobs, std::not_fn(is_record_cached));
  uint64_t byte_count = 0;
  for (const ChangedBlob& blob : blobs) {
    byte_count += caches.records.get_record(piece.repository.get_id(), piece.reader, blob)->size();
  }
  return byte_count;
}

}  // namespace

BundleWarmer::BundleWarmer(RepositoryRegistry& repositories, PieceSupplier& supplier,
                           SliceCaches& caches, uint64_t store_bytes, Metrics& metrics)
    : repositories_(repositories),
      log_(repositories.get_replica()),
      caches_(caches),
      supplier_(supplier),
      store_bytes_(store_bytes),
      is_edge_(log_.get_options().self.role == replication::Role::edge),
      move_count_(metrics.add_counter("weir_native_tip_moves_total",
                                      "Branch moves that were checked for bundles to prepare")),
      branch_task_("follow branches", kFollowInterval,
                   std::bind_front(&BundleWarmer::follow_branches, this)) {}

void BundleWarmer::follow_branches(const std::stop_token& stop_token) {
  const replication::StatePtr state =
      log_.wait_for_change(followed_sequence_, get_deadline_after(kIdleInterval), stop_token);
  followed_sequence_ = state->get_position().sequence;
  for (const replication::RepositoryRecord& record : replication::list_repositories(*state)) {
    try {
      follow_repository(*state, record, stop_token);
    } catch (const Error& error) {
      spdlog::warn("cannot prepare the bundles of {}: {}", record.name, error.what());
    }
  }
  followed_change_id_ = state->get_last_id();
}

void BundleWarmer::follow_repository(const replication::State& state,
                                     const replication::RepositoryRecord& record,
                                     const std::stop_token& stop_token) {
  const std::string default_branch = replication::get_head_branch(state, record);
  const auto tip = replication::find_ref(state, record.id, default_branch);
  if (!tip) {
    return;
  }
  const auto count_move = [this] { move_count_.Increment(); };
  if (is_edge_) {
    if (const auto old_tip = std::exchange(tips_[record.id], tip->value); old_tip != tip->value) {
      const absl::Cleanup count_on_exit = count_move;
      if (!old_tip.is_zero()) {
        warm_move(*repositories_.get_repository(record.id), old_tip, tip->value, stop_token);
      }
    }
    return;
  }
  if (followed_change_id_ >= state.get_last_id()) {
    return;
  }
  size_t change_count = 0;
  replication::visit_ref_changes(state, record.id, followed_change_id_, [&](const auto& change) {
    if (change.name.starts_with("refs/heads/") && change.name != default_branch &&
        !change.new_value.is_zero()) {
      const absl::Cleanup count_on_exit = count_move;
      const auto repository = repositories_.get_repository(record.id);
      if (const auto base = find_base_of_large_push(*repository, change, tip->value)) {
        warm_move(*repository, *base, change.new_value, stop_token);
      }
    }
    return ++change_count < kMaxInspectedChangeCount && !stop_token.stop_requested();
  });
}

void BundleWarmer::warm_move(Repository& repository, const git::ObjectId& old_commit,
                             const git::ObjectId& new_commit, const std::stop_token& stop_token) {
  const storage::ObjectReader reader = repository.open_reader({&new_commit, 1});
  if (!reader.find(old_commit)) {
    return;
  }
  TreeDiffer differ(repository.get_id(), reader, caches_.diffs);
  const TreePair trees{read_root_tree(reader, old_commit), read_root_tree(reader, new_commit)};
  if (is_edge_ && cut_bundle(differ, trees, {}).count_blobs() < kMinLargeMoveBlobCount) {
    return;
  }
  // The bundles of the move, or of the branch's merge, then find most of their trees encoded.
  cut_trees({caches_.trees, repository.get_id(), reader},
            {get_tree_ordinal(reader, trees.base), get_tree_ordinal(reader, trees.target)});
  std::vector<Bytes> keys;
  for (const TreePair& bundle :
       is_edge_ ? list_shared_bundles(repository.get_history(), reader, old_commit, new_commit)
                : std::vector{trees}) {
    std::ranges::move(list_bundle_keys(differ, bundle), std::back_inserter(keys));
  }
  std::atomic<uint64_t> piece_bytes = 0;
  std::atomic<uint64_t> delta_bytes = 0;
  run_on_threads(keys.size(), get_core_count() / kCoresPerThread + 1, [&](size_t index) {
    if (stop_token.stop_requested() || piece_bytes >= store_bytes_ / 2) {
      return;
    }
    const ServablePiece piece = ServablePiece::open(repository, keys[index]);
    if (supplier_.is_owner(piece.key)) {
      piece_bytes += supplier_.get_piece(piece).get_size();
    } else if (!is_edge_ && delta_bytes < caches_.capacity_bytes / 2) {
      delta_bytes += cache_piece_deltas(caches_, piece);
    }
  });
}

}  // namespace weir::server
