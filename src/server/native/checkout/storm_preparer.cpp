#include "server/native/checkout/storm_preparer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "git/commit.h"
#include "replication/model/refs.h"
#include "server/native/checkout/checkout_planner.h"
#include "server/native/checkout/slice_key.h"
#include "server/native/record_filler.h"
#include "wire/protocol.h"

namespace weir::server {
namespace {

constexpr Milliseconds kPollInterval{200};
// A smaller move is cheap enough to build on demand.
constexpr uint64_t kMinBlobCount = 1000;
// The rest of the cores stay free for requests.
constexpr size_t kCoresPerThread = 4;

git::ObjectId read_root_tree(const storage::ObjectReader& reader, const git::ObjectId& commit) {
  return git::parse_commit(reader.get_algorithm(), *reader.read_content(reader.get_ordinal(commit)))
      .tree;
}

}  // namespace

StormPreparer::StormPreparer(Services& services, DiffCache& diffs, RecordCache& records,
                             uint64_t max_bytes)
    : services_(services),
      diffs_(diffs),
      records_(records),
      max_bytes_(max_bytes),
      move_count_(services.metrics.add_counter(
          "weir_native_tip_moves_total",
          "Moves of a default branch that were examined, and prepared if large.")),
      task_("prepare slices", kPollInterval,
            [this](const std::stop_token& stop_token) { follow_branches(stop_token); }) {}

void StormPreparer::follow_branches(const std::stop_token& stop_token) {
  const replication::StatePtr state = services_.replica.get_state();
  for (const replication::Repository& record : replication::list_repositories(*state)) {
    const std::optional<replication::Ref> tip =
        replication::find_ref(*state, record.id, replication::get_head_branch(*state, record));
    if (!tip) {
      continue;
    }
    const git::ObjectId old_tip = std::exchange(tips_[record.id], tip->value);
    if (old_tip == tip->value) {
      continue;
    }
    try {
      if (!old_tip.is_zero()) {
        prepare(*services_.repositories.get_repository(record.id), old_tip, tip->value, stop_token);
      }
    } catch (const Error& error) {
      spdlog::warn("cannot prepare the slices of {}: {}", record.name, error.what());
    }
    move_count_.Increment();
  }
}

void StormPreparer::prepare(Repository& repository, const git::ObjectId& old_commit,
                            const git::ObjectId& new_commit, const std::stop_token& stop_token) {
  const storage::ObjectReader reader = repository.open_reader({&new_commit, 1});
  if (!reader.find(old_commit)) {
    return;
  }
  TreeDiffer differ(repository.get_id(), reader, diffs_);
  const wire::CheckoutPlan plan =
      plan_checkout(differ,
                    {.target_tree = read_root_tree(reader, new_commit),
                     .base_tree = read_root_tree(reader, old_commit)},
                    list_slice_owner_urls(services_.replica.get_membership()));
  if (plan.count_blobs() < kMinBlobCount) {
    return;
  }
  const std::vector<wire::CheckoutSlice> slices = list_own_slices(plan);
  RecordFiller filler(services_.peers, records_, services_.metrics);
  std::atomic<uint64_t> byte_count = 0;
  run_on_threads(slices.size(), get_core_count() / kCoresPerThread + 1, [&](size_t index) {
    if (stop_token.stop_requested() || byte_count >= max_bytes_) {
      return;
    }
    TreeDiffer slice_differ(repository.get_id(), reader, diffs_);
    const std::vector<ChangedBlob> blobs =
        SliceKey::decode(plan.algorithm, slices[index].key).list_blobs(slice_differ);
    filler.fill_records(repository, blobs, slices[index].affinity);
    CallbackSink counter([&](ByteView record) { byte_count += record.size(); });
    records_.write_records(repository.get_id(), reader, blobs, counter);
  });
}

// Clients rank only the nodes near them, which may be just the edges, and edges fill from the
// voters. So the voters share a plan among themselves, and so do the edges.
std::vector<wire::CheckoutSlice> StormPreparer::list_own_slices(
    const wire::CheckoutPlan& plan) const {
  const Peer& self = services_.peers.get_self();
  std::vector<Peer> members = services_.replica.get_membership().members;
  std::erase_if(members, [&](const Peer& peer) { return peer.role != self.role; });
  std::vector<wire::CheckoutSlice> slices = plan.slices;
  std::erase_if(slices, [&](const wire::CheckoutSlice& slice) {
    return std::ranges::any_of(members, [&](const Peer& peer) {
      return wire::compute_affinity_score(peer.url, slice.affinity) >
             wire::compute_affinity_score(self.url, slice.affinity);
    });
  });
  return slices;
}

}  // namespace weir::server
