#include "bench/engine/loads/storm/agent.h"

#include <absl/container/flat_hash_set.h>

#include "bench/engine/clients/smart_http.h"
#include "client/fetch/bundled_trees.h"
#include "client/fetch/history_slices.h"
#include "git/tree.h"
#include "git/tree_diff.h"
#include "platform/threads.h"
#include "wire/protocol.h"

namespace weir::bench {
namespace {

// Thousands of agents share the machine, so a sync gets few threads. A clone has the parallel
// requests of a real one.
size_t get_thread_count(const StormOptions& options) {
  return options.is_clone ? 8 : 2;
}

// Returns the distinct blobs of `profile` that differ between the trees.
std::vector<client::RequestedObject> list_changed_blobs(const git::ObjectSource& objects,
                                                        const git::ObjectId& base_tree,
                                                        const git::ObjectId& target_tree,
                                                        const git::SparseProfile& profile) {
  std::vector<client::RequestedObject> blobs;
  absl::flat_hash_set<git::ObjectId> listed_ids;
  git::diff_trees(objects, base_tree, target_tree, [&](const git::TreeChange& change) {
    if (change.is_tree()) {
      return profile.get_coverage(change.path) != git::Coverage::none;
    }
    if (change.new_entry != nullptr && change.new_entry->is_blob() &&
        profile.includes_file(change.path) && listed_ids.insert(change.new_entry->id).second) {
      client::RequestedObject& blob =
          blobs.emplace_back(client::RequestedObject{.id = change.new_entry->id});
      if (change.old_entry != nullptr && change.old_entry->is_blob()) {
        blob.base_id = change.old_entry->id;
      }
    }
    return false;
  });
  return blobs;
}

}  // namespace

Agent::Agent(const Scenario& scenario, const Assignment& assignment)
    : scenario_(scenario), url_(assignment.url) {
  wire::CheckoutRequest checkout{.target_tree = scenario.source.read_tree_id(scenario.target)};
  if (!scenario.options.is_clone) {
    checkout.base_tree = scenario.source.read_tree_id(assignment.base);
    haves_ = {scenario.options.is_shallow ? assignment.base : scenario.old_tip};
  }
  if (!assignment.profile.is_full()) {
    checkout.cone_directories = assignment.profile.get_directories();
  }
  const git::ObjectId base_tree =
      checkout.base_tree.value_or(git::get_empty_tree_id(scenario.source.get_algorithm()));
  request_ = std::make_shared<const client::BlobRequest>(
      client::BlobRequest{.blobs = list_changed_blobs(scenario.source.get_objects(), base_tree,
                                                      checkout.target_tree, assignment.profile),
                          .checkout = checkout,
                          .base_commit = assignment.base,
                          .target_commit = scenario.target,
                          .thread_count = get_thread_count(scenario.options)});
}

void Agent::sync_to_target() const {
  const SyncResult result =
      scenario_.uses_native_protocol ? sync_with_native_protocol() : sync_with_git_protocol();
  if (result.tip != scenario_.target) {
    throw Error(ErrorCode::corruption, "{} served {} as {}, expected {}", url_, kStormRef,
                result.tip, scenario_.target);
  }
  if (result.blob_count < request_->blobs.size()) {
    throw Error(ErrorCode::corruption, "{} sent {} of {} blobs", url_, result.blob_count,
                request_->blobs.size());
  }
}

void Agent::fetch_history(client::Remote& remote) const {
  wire::HistoryRequest request{.algorithm = scenario_.source.get_algorithm(),
                               .wants = {scenario_.target},
                               .haves = haves_,
                               .filter = scenario_.options.filter};
  const bool has_all_trees = request.filter == "blob:none";
  if (scenario_.options.is_shallow) {
    request.shallow = {.boundary = haves_, .depth = 1, .prefers_connection = !haves_.empty()};
  }
  client::FetchContext context{remote};
  const uint64_t inlined_bytes = client::choose_inlined_tree_bytes(context);
  const wire::HistoryPlan plan = client::request_history_plan(
      remote, request,
      {.max_inlined_tree_bytes = has_all_trees ? std::optional(inlined_bytes) : std::nullopt});
  fetch_slices(remote, plan);
  if (!plan.tree_bundles.empty()) {
    fetch_trees(context, wire::BundlePlan::decode(plan.tree_bundles));
  } else if (!has_all_trees) {
    const wire::CheckoutRequest& checkout = request_->checkout.value();
    const Bytes body = wire::BundleRequest{.checkout = checkout,
                                           .base_commit = checkout.base_tree ? request_->base_commit
                                                                             : std::nullopt,
                                           .target_commit = scenario_.target,
                                           .max_inlined_bytes = inlined_bytes,
                                           .selects_trees = true}
                           .encode();
    fetch_trees(context, remote.download_message<wire::BundlePlan>(
                             {.endpoint = std::string(wire::kBundlePlanEndpoint), .body = body}));
  }
}

void Agent::fetch_trees(client::FetchContext& context, const wire::BundlePlan& plan) const {
  for (client::TreePiece& piece :
       client::download_tree_pieces(context, plan, get_thread_count(scenario_.options))) {
    scenario_.slices.add_tree_edits(std::move(piece.edits));
  }
}

void Agent::fetch_slices(client::Remote& remote, const wire::HistoryPlan& plan) const {
  const uint64_t byte_count = client::estimate_bytes(plan);
  client::FetchContext transfer{remote.for_transfer(byte_count <= client::kMaxSmallHistoryBytes)};
  run_on_threads(plan.slices.size(), get_thread_count(scenario_.options), [&](size_t index) {
    const wire::HistorySlice& slice = plan.slices[index];
    Bytes buffer;
    client::download_history_slice(transfer, slice, plan.slices.size() > 1, byte_count, buffer,
                                   [&](ByteView data) { scenario_.slices.add_slice(slice, data); });
  });
}

Agent::SyncResult Agent::sync_with_native_protocol() const {
  client::Remote remote(url_, {.http = scenario_.deployment.get_http_options()});
  const wire::RefList refs = remote.list_refs({.prefixes = {kStormRef}});
  fetch_history(remote);
  const auto read_base = [this](const git::ObjectId& id, Bytes& buffer) {
    buffer = scenario_.source.get_objects().read(id, git::ObjectType::blob);
    return std::optional<ByteView>(buffer);
  };
  client::BlobConsumer discarding_consumer;
  client::TransferProgress silent_progress;
  client::FetchContext context{remote};
  const client::BlobFetchResult result =
      client::stream_objects(context, read_base, *request_, discarding_consumer, silent_progress);
  client::throw_if_missing(result.missing);
  const wire::Ref* ref = refs.find(kStormRef);
  return {ref != nullptr ? ref->id : git::ObjectId(), result.blob_count};
}

Agent::SyncResult Agent::sync_with_git_protocol() const {
  SmartHttpClient client(scenario_.deployment.get_http_client(), url_);
  SyncResult result{.tip = client.list_refs(kStormRef)[kStormRef]};
  client.fetch_objects({.wants = {scenario_.target},
                        .haves = haves_,
                        .is_shallow = scenario_.options.is_shallow,
                        .base_source = &scenario_.source.get_objects()},
                       [](const git::ResolvedObject&) {});
  FetchRequest lazy_fetch;
  for (const client::RequestedObject& blob : request_->blobs) {
    lazy_fetch.wants.push_back(blob.id);
  }
  if (!lazy_fetch.wants.empty()) {
    client.fetch_objects(lazy_fetch, [&](const git::ResolvedObject&) { ++result.blob_count; });
  }
  return result;
}

}  // namespace weir::bench
