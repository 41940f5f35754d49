#include "client/following/history_cache.h"

#include <algorithm>

#include "client/fetch/haves.h"
#include "client/fetch/history_fetch.h"
#include "client/fetch/object_fetcher.h"
#include "client/host_store/host_store.h"
#include "client/store/pack_merge.h"
#include "client/store/pack_writer.h"
#include "client/store/promisor_objects.h"

namespace weir::client {
namespace {

using Tip = proto::FollowedTips::Tip;
using PackRecord = proto::FollowedTips::Pack;

// A sync may link each pack, at the cost of two syncs of a directory.
constexpr int kMaxPackCount = 12;

}  // namespace

HistoryCache::HistoryCache(const Path& followed_directory, LocalRepository& repository)
    : repository_(repository),
      haves_(list_haves(repository)),
      history_(followed_directory, repository),
      view_(history_.get_objects().get_directory(), repository.get_algorithm(),
            repository.get_objects().get_directory()) {}

void HistoryCache::fetch_history(FetchContext& context, const wire::Ref& ref,
                                 TransferProgress& progress,
                                 absl::FunctionRef<void(absl::FunctionRef<void()>)> run_transfer) {
  if (PromisorObjects(repository_.get_objects()).contains(ref.id)) {
    return;
  }
  auto& tips = *history_.get_tips().mutable_tips();
  std::vector<git::ObjectId> boundary;
  if (std::ranges::count(tips, ref.id.get_bytes(), &Tip::commit) == 0) {
    merge_newest_packs();
    const wire::HistoryRequest request =
        history_.extend_request({.algorithm = repository_.get_algorithm(),
                                 .wants = {ref.id},
                                 .haves = haves_,
                                 .filter = repository_.get_filter(),
                                 .shallow = make_shallow_request(repository_, {})});
    // A boundary commit stays one, so the parents that come for it are never imported.
    const auto accept_plan = [&](const wire::HistoryPlan& plan) {
      boundary = plan.boundary_change.value_or(wire::BoundaryChange()).added;
    };
    run_transfer([&] {
      download_reachable_objects(context, view_, request, progress, {.accept_plan = accept_plan});
    });
    record_new_packs({Bytes(ref.id.get_bytes())});
  }
  auto tip = std::ranges::find(tips, ref.name, &Tip::ref_name);
  if (view_.find_type(ref.id) != git::ObjectType::commit ||
      (tip != tips.end() && tip->commit() == ref.id.get_bytes())) {
    return;
  }
  Tip& new_tip = tip == tips.end() ? *tips.Add() : *tip;
  new_tip.set_ref_name(ref.name);
  new_tip.set_commit(Bytes(ref.id.get_bytes()));
  new_tip.set_unix_time(get_unix_time());
  for (const git::ObjectId& id : boundary) {
    history_.get_tips().add_boundary(Bytes(id.get_bytes()));
  }
  history_.write_tips();
}

void HistoryCache::record_new_packs(const std::vector<Bytes>& tips) {
  history_.get_objects().refresh();
  PackList packs = history_.get_objects().get_packs();
  for (const PackRecord& record : history_.get_tips().packs()) {
    std::erase(packs, history_.find_pack(record));
  }
  // Git takes a tip in a promisor pack as proof of its history, so that pack is linked last.
  std::ranges::stable_partition(packs, [&](const PackPointer& pack) {
    return !pack->get_index().find_position(git::ObjectId::from_bytes(tips.back()));
  });
  for (const PackPointer& pack : packs) {
    PackRecord& record = *history_.get_tips().add_packs();
    record.set_name(pack->get_path().filename());
    record.set_checksum(compute_pack_checksum(*pack));
    record.mutable_tips()->Assign(tips.begin(), tips.end());
  }
}

// It takes the newest two, and each earlier one that is not much larger than the result. So sizes
// fall geometrically, and the order of the list holds.
void HistoryCache::merge_newest_packs() {
  auto& records = *history_.get_tips().mutable_packs();
  if (records.size() <= kMaxPackCount) {
    return;
  }
  std::vector<Bytes> tips;
  absl::flat_hash_set<const Pack*> selected_packs;
  for (uint64_t byte_count = 0; !records.empty(); records.RemoveLast()) {
    const PackRecord& record = *records.rbegin();
    const PackPointer pack = history_.find_pack(record);
    if (!pack) {
      throw Error(ErrorCode::corruption, "the followed {} was evicted", record.name());
    }
    const uint64_t size = pack->get_data().size();
    // The packs of one fetch refer to each other.
    if (records.size() < kMaxPackCount && size > 2 * byte_count && record.tips(0) != tips.front()) {
      break;
    }
    if (tips.empty() || record.tips(0) != tips.front()) {
      tips.insert(tips.begin(), record.tips().begin(), record.tips().end());
    }
    if (compute_pack_checksum(*pack) != record.checksum()) {
      throw Error(ErrorCode::corruption, "the followed {} is damaged", record.name());
    }
    selected_packs.insert(pack.get());
    byte_count += size;
  }
  const auto is_exempt = [&](const Pack& pack) {
    return !selected_packs.contains(&pack) || find_sole_large_blob(pack).has_value();
  };
  merge_small_packs(history_.get_objects(), {.max_small_pack_count = 1, .is_exempt = is_exempt});
  record_new_packs(tips);
  history_.write_tips();
}

bool HistoryCache::remove_unlisted_tips(std::span<const wire::Ref> refs, int64_t min_unix_time) {
  auto& tips = *history_.get_tips().mutable_tips();
  const auto is_listed = [&](const Tip& tip) {
    return std::ranges::count(refs, tip.ref_name(), &wire::Ref::name) > 0;
  };
  const auto removed = std::ranges::remove_if(
      tips, [&](const Tip& tip) { return tip.unix_time() < min_unix_time && !is_listed(tip); });
  const bool has_removed_tip = !removed.empty();
  tips.erase(removed.begin(), removed.end());
  for (Tip& tip : tips) {
    tip.set_unix_time(is_listed(tip) ? get_unix_time() : tip.unix_time());
  }
  history_.write_tips();
  return has_removed_tip;
}

void HistoryCache::collect_garbage() {
  const ObjectStore& objects = history_.get_objects();
  const PackList old_packs = objects.get_packs();
  proto::FollowedTips& tips = history_.get_tips();
  FollowedHistory::ReachedObjects reached;
  try {
    reached = history_.find_reached_objects(history_.extend_request({}).haves, haves_);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::corruption) {
      throw;
    }
    tips.clear_tips();
  }
  uint64_t stored_count = 0;
  for (const PackPointer& pack : old_packs) {
    stored_count += pack->get_index().get_entry_count();
  }
  remove_stale_pack_files(objects);
  const auto is_present = [&](const PackRecord& pack) {
    return history_.find_pack(pack) != nullptr;
  };
  if (2 * reached.ids.size() > stored_count &&
      std::cmp_equal(old_packs.size(), tips.packs_size()) &&
      std::ranges::all_of(tips.packs(), is_present)) {
    return;
  }
  auto& boundary = *tips.mutable_boundary();
  const auto unreached = std::ranges::remove_if(boundary, [&](const Bytes& id) {
    return !reached.ids.contains(git::ObjectId::from_bytes(id));
  });
  boundary.erase(unreached.begin(), unreached.end());
  tips.clear_packs();
  history_.write_tips();
  const std::vector<Path> new_paths = history_.copy_objects(std::move(reached.ids), objects);
  for (const PackPointer& pack : old_packs) {
    // A new pack has the name of an old one if their bytes are equal.
    if (std::ranges::count(new_paths, pack->get_path()) == 0) {
      remove_pack_files(pack->get_path());
    }
  }
  std::vector<Bytes> commits;
  std::ranges::transform(tips.tips(), std::back_inserter(commits), &Tip::commit);
  record_new_packs(commits);
  history_.write_tips();
  view_.refresh();
}

}  // namespace weir::client
