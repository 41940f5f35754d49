#include "server/maintenance/space_reclaimer.h"

#include "server/maintenance/segment_swap.h"

namespace weir::server {
namespace {

// Small segments share a step up to these limits.
constexpr uint64_t kMaxSharedStepBytes = 64 * kMebibyte;
constexpr size_t kMaxSourceCount = 256;

}  // namespace

void visit_needed_rewrites(Repository& repository, const replication::State& state,
                           replication::EntryDeletionVisitor visitor) {
  bool continues = true;
  replication::visit_due_rewrites(state, repository.get_id(), [&](const auto& deletion) {
    continues = visitor(deletion);
    return continues;
  });
  if (continues && repository.may_have_damaged_segments()) {
    replication::visit_entry_deletions(state, repository.get_id(), 0, [&](const auto& deletion) {
      const auto id = storage::SegmentId::from_bytes(deletion.segment_id());
      return deletion.is_rewrite_due() || !repository.is_segment_damaged(id) || visitor(deletion);
    });
  }
}

std::optional<ReclaimResult> SpaceReclaimer::run_step(const std::stop_token& stop_token) {
  const Snapshot snapshot = repository_.read_snapshot();
  const Step step = choose_step(snapshot);
  if (step.sources.empty()) {
    if (!unreadable_segment_ids_.empty()) {
      throw Error(read_error_.value());
    }
    return std::nullopt;
  }
  snapshot.record.check_epoch(snapshot.record.epoch);
  std::vector<storage::SegmentPointer> outputs;
  try {
    const DiskSpace::Allocation allocation(disk_, step.retained_bytes, SpaceUse::maintenance);
    outputs = write_segments(repository_, snapshot,
                             storage::plan_copy(snapshot.objects, step.sources), stop_token);
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::io_failure || stop_token.stop_requested()) {
      throw;
    }
    read_error_ = error;
    if (step.sources.size() == 1) {
      unreadable_segment_ids_.emplace(step.sources.front()->get_id().get_bytes());
    }
    return ReclaimResult();
  }
  const SwapSizes sizes = swap_segments(repository_, replicator_, snapshot, step.sources, outputs,
                                        SpaceUse::maintenance);
  return ReclaimResult{step.sources.size(), sizes.added_bytes,
                       sizes.removed_bytes - std::min(sizes.added_bytes, sizes.removed_bytes)};
}

SpaceReclaimer::Step SpaceReclaimer::choose_step(const Snapshot& snapshot) const {
  const uint64_t max_bytes =
      std::min(kMaxSharedStepBytes, disk_.get_usable_bytes(SpaceUse::maintenance) / 2);
  Step step;
  const auto add_source = [&](const proto::EntryDeletion& deletion) {
    if (unreadable_segment_ids_.contains(deletion.segment_id())) {
      return true;
    }
    if (!step.sources.empty() && step.retained_bytes + deletion.retained_bytes() > max_bytes) {
      return false;
    }
    step.sources.push_back(get_catalog_segment(snapshot, deletion.segment_id()));
    step.retained_bytes += deletion.retained_bytes();
    return !read_error_ && step.sources.size() < kMaxSourceCount;
  };
  visit_needed_rewrites(repository_, *snapshot.state, add_source);
  if (step.sources.empty() && scope_ == ReclaimScope::all) {
    replication::visit_entry_deletions(*snapshot.state, snapshot.record.id, 0, add_source);
  }
  return step;
}

}  // namespace weir::server
