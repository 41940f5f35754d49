#include "replication/model/retention.h"

#include <algorithm>

#include "replication/model/deleted_repositories.h"
#include "replication/model/lock_changes.h"
#include "replication/model/members.h"
#include "replication/model/merged_branches.h"
#include "replication/model/pins.h"
#include "replication/model/refs.h"
#include "replication/model/repository_image.h"
#include "replication/model/resent_pushes.h"
#include "replication/model/submits.h"
#include "util/algorithm.h"

namespace weir::replication {
namespace {

constexpr Table<uint64_t> kClockMs{TableId::retention_clock};
constexpr Table<proto::VoterRetention> kVoterRetentions{TableId::voter_retentions};

// Bounds the time for which one tick occupies the apply thread.
constexpr size_t kMaxChangesErasedPerTick = 50'000;

Milliseconds get_max_tick(Milliseconds retention) {
  return 2 * get_tick_interval(retention);
}

}  // namespace

uint64_t get_retention_clock_ms(const State& state) {
  return state.find(kClockMs.make_key()).value_or(0);
}

Milliseconds get_announced_retention(const State& state) {
  Milliseconds longest{0};
  for (const Member& voter : get_membership(state).list_voters()) {
    longest = std::max(longest, get_announced_retention(state, voter.name));
  }
  return longest;
}

Milliseconds get_announced_retention(const State& state, std::string_view voter_name) {
  const auto record = state.find(kVoterRetentions.make_key(voter_name));
  return Milliseconds(record ? record->retention_ms() : 0);
}

Empty AnnounceRetention::apply(State& state) const {
  state.put(kVoterRetentions.make_key(announcement.voter_name()), announcement);
  return {};
}

Milliseconds get_tick_interval(Milliseconds retention) {
  return std::clamp<Milliseconds>(retention / 40, Milliseconds(100), std::chrono::minutes(1));
}

// A change is stamped with the clock of the previous tick, so the next tick may count time that
// passed before the change. The margin must cover that tick.
Milliseconds get_retention_margin(Milliseconds retention) {
  return std::max(retention / 10, 2 * get_max_tick(retention));
}

Milliseconds get_upload_lifetime(Milliseconds retention) {
  return std::min<Milliseconds>(retention, std::chrono::days(1));
}

bool is_recent_upload(const State& state, const SegmentRecord& segment, Milliseconds retention) {
  const Milliseconds lifetime = get_upload_lifetime(retention);
  const uint64_t clock_ms = get_retention_clock_ms(state);
  // A later time is that of the cluster from which the segment was restored.
  return segment.upload_clock_ms && *segment.upload_clock_ms <= clock_ms &&
         Milliseconds(clock_ms - *segment.upload_clock_ms) < lifetime;
}

std::vector<git::ObjectId> list_gc_roots(const State& state, RepositoryId repository_id) {
  std::vector<git::ObjectId> roots;
  visit_refs(state, repository_id, "",
             [&](std::string_view /*name*/, const RefRecord& ref) { roots.push_back(ref.value); });
  visit_ref_changes(state, repository_id, 0, [&](const RefChangeRecord& change) {
    if (!change.old_value.is_zero()) {
      roots.push_back(change.old_value);
    }
    return true;
  });
  for (const Pin& pin : list_pins(state, repository_id)) {
    roots.push_back(pin.object_id);
  }
  sort_and_deduplicate(roots);
  return roots;
}

Empty AdvanceRetentionClock::apply(State& state) const {
  if (get_retention_clock_ms(state) != expected_clock_ms) {
    return {};
  }
  const Milliseconds retention(retention_ms);
  const uint64_t clock_ms =
      expected_clock_ms + std::min<uint64_t>(elapsed_ms, get_max_tick(retention).count());
  state.put(kClockMs.make_key(), clock_ms);

  const uint64_t lifetime_ms = (retention + get_retention_margin(retention)).count();
  const uint64_t cutoff_clock_ms = clock_ms - std::min(clock_ms, lifetime_ms);
  erase_expired_repositories(state, cutoff_clock_ms);
  size_t remaining_count = kMaxChangesErasedPerTick;
  for (const RepositoryRecord& repository : list_repositories(state)) {
    remaining_count -=
        erase_expired_ref_changes(state, repository.id, cutoff_clock_ms, remaining_count);
    erase_expired_landed_commits(state, repository.id);
    erase_expired_merged_branches(state, repository.id);
    erase_expired_lock_requests(state, repository.id, cutoff_clock_ms);
    erase_expired_pins(state, repository.id, cutoff_clock_ms);
    erase_expired_finalizations(state, repository.id, cutoff_clock_ms);
    erase_unusable_restore_parts(state, repository);
  }
  return {};
}

}  // namespace weir::replication
