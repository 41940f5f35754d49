#include "client/fetch/tree_fetch.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "client/fetch/history_transfer.h"
#include "git/tree.h"
#include "wire/checkout.h"
#include "wire/protocol.h"

namespace weir::client {
namespace {

constexpr size_t kThreadCount = 8;

// Reads each tree once.
class SubtreeFinder {
 public:
  explicit SubtreeFinder(const ObjectStore& store) : store_(store) {}

  // Whether the store has the trees on the path to `directory`, its own tree and its direct
  // subtrees. A directory beside a cone has only its own.
  bool has_directory(git::ObjectId tree, const std::string& directory) {
    for (const auto name : absl::StrSplit(directory, '/', absl::SkipEmpty())) {
      if (!store_.contains(tree)) {
        return false;
      }
      const Subtrees& subtrees = get_subtrees(tree);
      const auto subtree = subtrees.find(name);
      if (subtree == subtrees.end()) {
        return true;
      }
      tree = subtree->second;
    }
    return store_.contains(tree) && std::ranges::all_of(get_subtrees(tree), [&](const auto& entry) {
             return store_.contains(entry.second) ||
                    entry.second == git::get_empty_tree_id(store_.get_algorithm());
           });
  }

 private:
  using Subtrees = absl::flat_hash_map<std::string, git::ObjectId>;

  const Subtrees& get_subtrees(const git::ObjectId& tree) {
    const auto [subtrees, is_new] = subtrees_by_tree_.try_emplace(tree);
    const Bytes content = is_new ? store_.read(tree, git::ObjectType::tree) : Bytes();
    for (const git::TreeEntry& entry : git::TreeView(store_.get_algorithm(), content)) {
      if (entry.is_tree()) {
        subtrees->second.emplace(entry.name, entry.id);
      }
    }
    return subtrees->second;
  }

  const ObjectStore& store_;
  absl::flat_hash_map<git::ObjectId, Subtrees> subtrees_by_tree_;
};

std::vector<std::string> list_absent_directories(const ObjectStore& store,
                                                 const git::ObjectId& root_tree,
                                                 std::vector<std::string> directories) {
  SubtreeFinder finder(store);
  std::erase_if(directories, [&](const std::string& directory) {
    return finder.has_directory(root_tree, directory);
  });
  return directories;
}

// Stops at the first absent tree.
bool has_all_subtrees(const ObjectStore& store, const git::ObjectId& root_tree) {
  absl::flat_hash_set<git::ObjectId> visited = {git::get_empty_tree_id(store.get_algorithm())};
  for (std::vector pending = {root_tree}; !pending.empty();) {
    const git::ObjectId tree = pending.back();
    pending.pop_back();
    if (!visited.insert(tree).second) {
      continue;
    }
    if (!store.contains(tree)) {
      return false;
    }
    const Bytes content = store.read(tree, git::ObjectType::tree);
    for (const git::TreeEntry& entry : git::TreeView(store.get_algorithm(), content)) {
      if (entry.is_tree()) {
        pending.push_back(entry.id);
      }
    }
  }
  return true;
}

// The trees do not prove that their subtrees are present, so their pack is visible at once.
void download_bundled_trees(FetchContext& context, ObjectStore& store, wire::BundleRequest request,
                            TransferProgress& progress) {
  request.max_inlined_bytes = choose_inlined_tree_bytes(context);
  request.selects_trees = true;
  const Bytes body = request.encode();
  const auto plan = context.remote.download_message<wire::BundlePlan>(
      {.endpoint = std::string(wire::kBundlePlanEndpoint),
       .body = body,
       .prefers_current_node = true});
  progress.add_expected(TransferPhase::history, plan.count_trees());
  const BundledTrees trees(
      store.get_algorithm(), plan, download_tree_pieces(context, plan, kThreadCount),
      [&](const git::ObjectId& id) { return store.try_read(id); }, kThreadCount);
  PackWriter writer(store, {.expected_entry_count = trees.get_count()});
  trees.write_trees(writer, kThreadCount, [](std::span<const git::PackIndexEntry>) {});
  writer.commit();
  progress.add_received(TransferPhase::history, plan.count_trees(), trees.get_received_bytes());
}

// `query` has no base, so a node of release 0.5.0 also answers with history slices.
void download_whole_trees(FetchContext& context, ObjectStore& store,
                          const wire::CheckoutRequest& query, TransferProgress& progress) {
  const Bytes body = query.encode();
  const auto plan = context.remote.download_message<wire::HistoryPlan>(
      {.endpoint = std::string(wire::kTreePlanEndpoint),
       .body = body,
       .prefers_current_node = true});
  // Under this filter the transfer does not require the subtrees of a received tree.
  const wire::HistoryRequest request{.algorithm = store.get_algorithm(), .filter = "tree:0"};
  const IncomingPacks incoming(store);
  HistoryTransfer(context, store, request, plan, incoming, progress).run(kThreadCount, {});
}

// Returns false if the plan is unavailable or unusable.
bool try_download(absl::FunctionRef<void()> download) {
  try {
    download();
    return true;
  } catch (const Error& error) {
    constexpr std::array kPlanFailures = {ErrorCode::not_found, ErrorCode::expired,
                                          ErrorCode::invalid_input, ErrorCode::corruption,
                                          ErrorCode::limit_exceeded};
    if (std::ranges::count(kPlanFailures, error.get_code()) == 0) {
      throw;
    }
    return false;
  }
}

bool has_cone_trees(const ObjectStore& store, const git::ObjectId& root_tree,
                    const git::SparseProfile& cone) {
  // A cone of no directory still has the root tree and those beside it.
  return cone.is_full()
             ? has_all_subtrees(store, root_tree)
             : list_absent_directories(store, root_tree, cone.get_directories()).empty() &&
                   SubtreeFinder(store).has_directory(root_tree, "");
}

}  // namespace

void fetch_cone_trees(ObjectFetcher& fetcher, const CommitTree& target,
                      const git::SparseProfile& cone, const std::optional<CommitTree>& base) {
  ObjectStore& store = fetcher.get_repository().get_objects();
  if (!has_cone_trees(store, target.tree, cone)) {
    fetch_cone_trees(fetcher.get_context(), store, fetcher.get_progress(), target, cone, base);
  }
}

void fetch_cone_trees(FetchContext& context, ObjectStore& store, TransferProgress& progress,
                      const CommitTree& target, const git::SparseProfile& cone,
                      const std::optional<CommitTree>& base) {
  if (has_cone_trees(store, target.tree, cone)) {
    return;
  }
  const std::vector<std::string> absent =
      cone.is_full() ? cone.get_directories()
                     : list_absent_directories(store, target.tree, cone.get_directories());
  wire::CheckoutRequest query{.target_tree = target.tree};
  if (!cone.is_full()) {
    query.cone_directories = absent;
  }
  wire::BundleRequest request{.checkout = query, .target_commit = target.commit};
  if (base) {
    const std::vector<std::string> absent_in_base =
        list_absent_directories(store, base->tree, cone.get_directories());
    if (absent_in_base.empty() && !cone.is_full()) {
      // Workspaces share the bundles of a cone, and not those of its changed directories.
      request.checkout.cone_directories = cone.get_directories();
    }
    if (SubtreeFinder(store).has_directory(base->tree, "") &&
        (absent_in_base.empty() || list_absent_directories(store, base->tree, absent).empty())) {
      request.checkout.base_tree = base->tree;
      request.base_commit = base->commit;
    }
  }
  context.remote.discover_nodes();
  // The base may be a local commit's tree, or lack some of its subtrees.
  if (!try_download([&] { download_bundled_trees(context, store, request, progress); })) {
    try_download([&] { download_whole_trees(context, store, query, progress); });
  }
}

}  // namespace weir::client
