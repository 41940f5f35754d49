#include "server/native/checkout/storm_preparer.h"

#include <algorithm>

#include "git/commit.h"
#include "net/address.h"
#include "replication/model/refs.h"
#include "server/native/checkout/checkout_planner.h"
#include "server/native/checkout/slice_key.h"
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
    if (!old_tip.is_zero()) {
      prepare(*services_.repositories.get_repository(record.id), old_tip, tip->value, stop_token);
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
      plan_checkout(differ, {.target_tree = read_root_tree(reader, new_commit),
                             .base_tree = read_root_tree(reader, old_commit)});
  if (plan.count_blobs() < kMinBlobCount) {
    return;
  }
  const std::vector<Bytes> keys = list_own_slice_keys(plan);
  std::atomic<uint64_t> byte_count = 0;
  run_on_threads(keys.size(), get_core_count() / kCoresPerThread + 1, [&](size_t index) {
    if (stop_token.stop_requested() || byte_count >= max_bytes_) {
      return;
    }
    TreeDiffer slice_differ(repository.get_id(), reader, diffs_);
    const SliceKey key = SliceKey::decode(plan.algorithm, keys[index]);
    CallbackSink counter([&](ByteView record) { byte_count += record.size(); });
    records_.write_records(repository.get_id(), reader, key.list_blobs(slice_differ), counter);
  });
}

std::vector<Bytes> StormPreparer::list_own_slice_keys(const wire::CheckoutPlan& plan) const {
  const std::string own_origin = net::Url::parse(services_.config.replica.self.url).get_origin();
  std::vector<std::string> origins = {own_origin};
  for (const replication::Member& member : services_.replica.get_membership().members) {
    origins.push_back(net::Url::parse(member.url).get_origin());
  }
  std::vector<Bytes> keys;
  for (const wire::CheckoutSlice& slice : plan.slices) {
    const auto owner = std::ranges::max_element(origins, {}, [&](const std::string& origin) {
      return wire::compute_affinity_score(origin, slice.affinity);
    });
    if (*owner == own_origin) {
      keys.push_back(slice.key);
    }
  }
  return keys;
}

}  // namespace weir::server
