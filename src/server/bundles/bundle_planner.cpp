#include "server/bundles/bundle_planner.h"

#include "graph/history_index.h"
#include "server/bundles/bundle_cutter.h"
#include "server/bundles/shared_work.h"
#include "server/diff/tree_cutter.h"
#include "server/native/request_objects.h"
#include "wire/fields.h"

namespace weir::server {
namespace {

// A shard holds the bundle with the most excluded blobs that a checkout may have.
constexpr uint64_t kCacheBytes = 256 * kMebibyte;
constexpr size_t kCacheShardCount = 4;
// A move across many large updates has many ranges, and a chain of deltas as long.
constexpr size_t kMaxRangeCount = 64;
// The intervals after a snapshot have at most this part of a request's max_blob_count, which is
// about a tenth of the snapshot.
constexpr uint64_t kSnapshotAgeDivisor = 12;

prometheus::Counter& add_plan_counter(Metrics& metrics, const std::string& kind) {
  return metrics.add_counter("weir_bundle_plans_total", "Plans of bundles", {{"kind", kind}});
}

uint64_t estimate_bytes(const wire::BundlePlan& plan) {
  uint64_t bytes = plan.pieces.capacity() * sizeof(wire::BundlePiece) +
                   plan.excluded_blobs.capacity() * sizeof(wire::LargeBlob);
  for (const wire::BundlePiece& piece : plan.pieces) {
    bytes += piece.key.capacity() + piece.inlined.capacity();
  }
  return bytes;
}

// Returns nullopt unless `commit` is a stored commit whose tree is `tree`.
std::optional<graph::CommitPosition> find_commit(graph::HistoryIndex& history,
                                                 const storage::ObjectReader& reader,
                                                 const std::optional<git::ObjectId>& commit,
                                                 const git::ObjectId& tree) {
  if (!commit) {
    return std::nullopt;
  }
  const graph::CommitList positions = history.find_positions(reader, {&*commit, 1});
  if (positions.empty() ||
      reader.get_id(history.get_graph().get_record(positions.front()).tree) != tree) {
    return std::nullopt;
  }
  return positions.front();
}

}  // namespace

std::vector<TreePair> plan_tree_pairs(graph::HistoryIndex& history,
                                      const storage::ObjectReader& reader, const BundleRange& move,
                                      uint32_t snapshot_interval) {
  const auto get_tree = [&](std::optional<graph::CommitPosition> commit) {
    return commit ? reader.get_id(history.get_graph().get_record(*commit).tree)
                  : git::ObjectId(reader.get_algorithm());
  };
  std::vector<TreePair> pairs;
  for (const BundleRange& range :
       plan_ranges(history.get_first_parents(), move, snapshot_interval)) {
    pairs.push_back({get_tree(range.base), get_tree(range.target)});
  }
  return pairs;
}

struct BundlePlanner::Query {
  Repository& repository;
  const storage::ObjectReader& reader;
  const wire::BundleRequest& request;
  git::SparseProfile profile;
  Bytes cut_hash;
};

BundlePlanner::BundlePlanner(SliceCaches& caches, Metrics& metrics)
    : caches_(caches),
      bundles_(kCacheBytes, kCacheShardCount),
      cut_count_(metrics.add_counter("weir_bundle_cuts_total",
                                     "Bundles whose trees this node compared and cut")),
      shared_plan_count_(add_plan_counter(metrics, "shared")),
      direct_plan_count_(add_plan_counter(metrics, "direct")) {}

wire::BundlePlan BundlePlanner::create_plan(Repository& repository,
                                            const storage::ObjectReader& reader,
                                            const wire::BundleRequest& request) {
  Query query{repository, reader, request, make_profile(request.checkout)};
  query.cut_hash = compute_sha256(wire::encode_fields(
      request.selects_trees, request.checkout.allows_deltas, query.profile.get_directories()));
  std::optional<wire::BundlePlan> plan;
  // The move itself does not need the trees between its two commits.
  skip_if_unreadable([&] { plan = try_join_shared_bundles(query); });
  (plan ? shared_plan_count_ : direct_plan_count_).Increment();
  if (!plan) {
    plan = plan_with_optional_base(request.checkout, [&](const wire::CheckoutRequest& used) {
      return *get_bundle(query, {used.base_tree.value_or(git::ObjectId(reader.get_algorithm())),
                                 used.target_tree});
    });
  }
  if (request.selects_trees) {
    plan->root_tree = request.checkout.target_tree;
  }
  return std::move(*plan);
}

std::optional<wire::BundlePlan> BundlePlanner::try_join_shared_bundles(const Query& query) {
  const auto& [repository, reader, request, profile, cut_hash] = query;
  const wire::CheckoutRequest& checkout = request.checkout;
  graph::HistoryIndex& history = repository.get_history();
  const auto target = find_commit(history, reader, request.target_commit, checkout.target_tree);
  const auto base = checkout.base_tree
                        ? find_commit(history, reader, request.base_commit, *checkout.base_tree)
                        : std::nullopt;
  if (!target || base.has_value() != checkout.base_tree.has_value() || !checkout.allows_deltas) {
    return std::nullopt;
  }
  std::vector<TreePair> ranges =
      plan_tree_pairs(history, reader, {.base = base, .target = *target},
                      request.selects_trees ? kSnapshotInterval : kMaxBlobSnapshotInterval);
  if (!base && !request.selects_trees) {
    advance_snapshot(query, ranges);
  }
  if (ranges.size() > kMaxRangeCount) {
    return std::nullopt;
  }
  wire::BundlePlan plan;
  uint64_t blob_count = 0;
  for (size_t index = 0; index < ranges.size(); ++index) {
    const PlanPointer bundle = get_bundle(query, ranges[index]);
    blob_count += bundle->count_blobs();
    if (blob_count > request.max_blob_count) {
      return std::nullopt;
    }
    for (const wire::BundlePiece& piece : bundle->pieces) {
      plan.pieces.emplace_back(piece).bundle_index = index;
    }
    std::ranges::copy(bundle->excluded_blobs, std::back_inserter(plan.excluded_blobs));
  }
  return plan;
}

// So a snapshot of a wide cone serves thousands of commits, and a large update starts a new one.
void BundlePlanner::advance_snapshot(const Query& query, std::vector<TreePair>& ranges) {
  size_t snapshot_index = ranges.size() - 1;
  for (uint64_t blob_count = 0; snapshot_index > 0; --snapshot_index) {
    blob_count += get_bundle(query, ranges[snapshot_index])->count_blobs();
    if (blob_count > query.request.max_blob_count / kSnapshotAgeDivisor ||
        ranges.size() - snapshot_index == kMaxRangeCount) {
      break;
    }
  }
  ranges[snapshot_index].base = ranges.front().base;
  ranges.erase(ranges.begin(), ranges.begin() + static_cast<ptrdiff_t>(snapshot_index));
}

BundlePlanner::PlanPointer BundlePlanner::get_bundle(const Query& query, const TreePair& trees) {
  const BundleKey key{query.repository.get_id(), trees.base, trees.target, query.cut_hash};
  if (PlanPointer bundle = bundles_.find(key)) {
    return bundle;
  }
  return run_shared(cuts_, key, [&] {
    PlanPointer bundle = bundles_.find(key);
    if (!bundle) {
      bundle = std::make_shared<const wire::BundlePlan>(cut_selected_objects(query, trees));
      bundles_.insert(key, bundle, estimate_bytes(*bundle));
      cut_count_.Increment();
    }
    return bundle;
  });
}

wire::BundlePlan BundlePlanner::cut_selected_objects(const Query& query, const TreePair& trees) {
  if (query.request.selects_trees) {
    const TreeOrdinals roots{get_tree_ordinal(query.reader, trees.base),
                             get_tree_ordinal(query.reader, trees.target)};
    const TreeEncoder encoder(caches_.trees, query.repository.get_id(), query.reader);
    return {.pieces = cut_trees(encoder, roots, query.profile)->pieces};
  }
  TreeDiffer differ(query.repository.get_id(), query.reader, caches_.diffs);
  // Only for a clone: the bundle of a sync is small, or its diffs were cached at the push.
  if (!query.request.checkout.base_tree) {
    skip_if_unreadable([&] { differ.prefetch_diffs(trees, query.profile); });
  }
  return cut_bundle(differ, trees, query.profile, query.request.checkout.allows_deltas);
}

}  // namespace weir::server
