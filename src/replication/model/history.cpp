#include "replication/model/history.h"

#include "platform/random.h"
#include "replication/model/format_level.h"
#include "replication/model/offloaded_segments.h"
#include "replication/model/refs.h"
#include "util/algorithm.h"

namespace weir::replication {
namespace {

constexpr Table<HistoryId> kHistoryId{TableId::history_id};
constexpr Table<HistoryId> kFirstHistoryId{TableId::first_history_id};
constexpr Table<std::vector<std::string>> kReplacedVoterUrls{TableId::replaced_voter_urls};
constexpr Table<std::vector<ReplacedHistory>> kReplacedHistories{TableId::replaced_histories};
constexpr Table<HistoryId> kOriginalClusters{TableId::original_clusters};
constexpr Table<uint64_t> kCloneRound{TableId::clone_round};

// More than the abandoned history can have added to any counter.
constexpr uint64_t kCounterGap = uint64_t{1} << 32;
// Two histories with one origin and N ids each overlap with probability 2 * N / kIdOffsetLimit.
// Ids stay below 2^53, which JSON readers represent exactly, for at least 500 recoveries.
constexpr uint64_t kIdOffsetLimit = uint64_t{1} << 44;
// Above any count of recoveries, and below the number that any correct clock gives.
constexpr uint64_t kMinRecoveryNumberFromClock = uint64_t{1} << 20;

}  // namespace

HistoryId get_history_id(const State& state) {
  return state.find(kHistoryId.make_key()).value_or(HistoryId{});
}

HistoryId get_first_history_id(const State& state) {
  return state.find(kFirstHistoryId.make_key()).value_or(get_history_id(state));
}

bool descends_from_cluster(const State& state, HistoryId first_id) {
  return first_id == get_first_history_id(state) ||
         state.find(kOriginalClusters.make_key(first_id.value)).has_value();
}

void begin_history(State& state, uint64_t min_recovery_number) {
  if (const HistoryId first_id = get_first_history_id(state); first_id != HistoryId{}) {
    state.put(kFirstHistoryId.make_key(), first_id);
  }
  state.put(kHistoryId.make_key(), HistoryId::generate());
  state.skip_ids_through(state.get_last_id() + kCounterGap + (generate_nonce() % kIdOffsetLimit));
  // Every other node sees a trimmed log, and asks for a snapshot.
  state.set_position({state.get_position().sequence + kCounterGap, generate_nonce()});

  Membership membership = get_membership(state);
  // A program below kHistoryFormatLevel would mix the histories, and so must refuse the snapshot.
  RaiseFormatLevel{kSupportedFormatLevel, membership.version}.apply(state);
  membership.version =
      std::max(membership.version + kCounterGap, min_recovery_number * kCounterGap);
  put_membership(state, std::move(membership));

  for (const RepositoryRecord& repository : list_repositories(state)) {
    restart_ref_history(state, repository.id);
  }
  inherit_objects(state, generate_random_bytes(kClusterIdBytes));
}

void declare_replacement(State& state, const Membership& old_membership) {
  std::vector<std::string> urls = list_replaced_voter_urls(state);
  for (const Member& voter : old_membership.list_voters()) {
    urls.push_back(voter.url);
  }
  sort_and_deduplicate(urls);
  state.put(kReplacedVoterUrls.make_key(), urls);
  if (const proto::Tier tier = get_tier(state); !tier.earlier_cluster_ids().empty()) {
    std::vector<ReplacedHistory> histories = list_replaced_histories(state);
    histories.push_back(
        {.cluster_id = tier.earlier_cluster_ids().rbegin()->cluster_id(), .is_declared = true});
    state.put(kReplacedHistories.make_key(), histories);
  }
}

void declare_clone(State& state) {
  const HistoryId original_id = get_first_history_id(state);
  state.put(kOriginalClusters.make_key(original_id.value), original_id);
  state.put(kFirstHistoryId.make_key(), get_history_id(state));
  state.put(kReplacedVoterUrls.make_key(), std::vector<std::string>());
  state.erase(kReplacedHistories.make_key());
  state.put(kCloneRound.make_key(), get_tier(state).round());
}

std::vector<ReplacedHistory> list_replaced_histories(const State& state) {
  return state.find(kReplacedHistories.make_key()).value_or(std::vector<ReplacedHistory>());
}

std::vector<std::string> list_replaced_voter_urls(const State& state) {
  return state.find(kReplacedVoterUrls.make_key()).value_or(std::vector<std::string>());
}

uint64_t get_clone_round(const State& state) {
  return state.find(kCloneRound.make_key()).value_or(0);
}

uint64_t count_recoveries(const Membership& membership) {
  return membership.version / kCounterGap;
}

bool has_recovery_time(const Membership& membership) {
  return count_recoveries(membership) >= kMinRecoveryNumberFromClock;
}

uint64_t count_ancestors(Sequence sequence) {
  return sequence / kCounterGap;
}

Empty AssignHistoryId::apply(State& state) const {
  if (get_history_id(state) == HistoryId{}) {
    state.put(kHistoryId.make_key(), id);
  }
  return {};
}

}  // namespace weir::replication
