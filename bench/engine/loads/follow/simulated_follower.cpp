#include "bench/engine/loads/follow/simulated_follower.h"

#include "client/fetch/bundled_trees.h"
#include "client/fetch/history_slices.h"
#include "client/following/followed_blobs.h"

namespace weir::bench {

SimulatedFollower::SimulatedFollower(const SourceRepository& source, client::Remote remote,
                                     const git::SparseProfile& profile, const git::ObjectId& head,
                                     const git::ObjectId& tip)
    : source_(source), remote_(std::move(remote)), profile_(profile), head_(head), tip_(tip) {}

void SimulatedFollower::run_round() {
  remote_.discover_nodes();
  const git::ObjectId tip =
      schedule_.select_values(lister_.list_refs(remote_), Clock::now()).at(0).id;
  if (tip == get_tip()) {
    return;
  }
  fetch_history(tip);
  fetch_blobs(tip);
  tip_ = tip;
}

void SimulatedFollower::fetch_history(const git::ObjectId& tip) {
  const wire::HistoryRequest request{
      .algorithm = source_.get_algorithm(), .wants = {tip}, .haves = {tip_, head_}};
  client::FetchContext context{remote_.for_transfer(/*is_small=*/true)};
  const wire::HistoryPlan plan = client::request_history_plan(
      remote_, request, {.max_inlined_tree_bytes = client::choose_inlined_tree_bytes(context)});
  const auto read_tree = [&](const git::ObjectId& id) {
    return source_.get_objects().try_read(id);
  };
  const uint64_t byte_count = client::estimate_bytes(plan);
  bool has_tip = false;
  Bytes buffer;
  for (const wire::HistorySlice& slice : plan.slices) {
    client::download_history_slice(
        context, slice, plan.slices.size() > 1, byte_count, buffer, [&](ByteView data) {
          client::resolve_history_slice(
              request.algorithm, slice, data,
              [&](const git::ResolvedObject& object) { has_tip |= object.id == tip; });
        });
  }
  if (!plan.tree_bundles.empty()) {
    const auto bundles = wire::BundlePlan::decode(plan.tree_bundles);
    const client::BundledTrees verified_trees(request.algorithm, bundles,
                                              client::download_tree_pieces(context, bundles, 1),
                                              read_tree, 1);
  }
  if (!has_tip) {
    throw Error(ErrorCode::corruption, "the history of {} lacks that commit", tip);
  }
}

void SimulatedFollower::fetch_blobs(const git::ObjectId& tip) {
  const client::BlobRequest request =
      client::plan_followed_blobs(source_.get_objects(), profile_, source_.read_tree_id(get_tip()),
                                  profile_, source_.read_tree_id(tip));
  const auto read_base = [this](const git::ObjectId& id, Bytes& buffer) {
    buffer = source_.get_objects().read(id, git::ObjectType::blob);
    return std::optional<ByteView>(buffer);
  };
  client::BlobConsumer discarding_consumer;
  client::TransferProgress silent_progress;
  client::FetchContext context{remote_};
  client::throw_if_missing(
      client::stream_objects(context, read_base, request, discarding_consumer, silent_progress)
          .missing);
}

}  // namespace weir::bench
