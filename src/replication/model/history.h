// A *history* is one line of log entries. A recovery abandons the end of the log and begins another
// history, in which the counters of the state (segment indexes, epochs) repeat with other meanings.
//
// Safety argument. No position of one history is compared with a position of another.
//
//   In memory. An AppliedState holds one history for its whole life, and so does everything that a
//   node derives from it. A node that is offered a snapshot of another history stores it without
//   publishing it, and is then constructed again (Replica::has_left_history()).
//   On a node's disk. Derived files are keyed by object or segment ids, which name the same bytes
//   in every history.
//   Outside the cluster. Watch positions, ref-list versions, repository ids and the object store's
//   rounds come from State::allocate_id(). Each history allocates from a random range above those
//   of its ancestors, so an id identifies its history.

#pragma once

#include "platform/random.h"
#include "replication/model/members.h"
#include "replication/state/command.h"

namespace weir::replication {

inline constexpr FormatLevel kHistoryFormatLevel = 3;
inline constexpr std::chrono::sys_days kRecoveryNumberEpoch = std::chrono::year{2020} / 1 / 1;

// Random, so it has no order. It is zero below kHistoryFormatLevel.
struct HistoryId {
  uint64_t value = 0;

  static HistoryId generate() { return {generate_nonce() | 1}; }
  std::string to_hex() const { return fmt::format("{:016x}", value); }

  bool operator==(const HistoryId&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.value); }
};

HistoryId get_history_id(const State& state);
// The id of the cluster's earliest history that had one. A recovery keeps it.
HistoryId get_first_history_id(const State& state);
// Whether `state` is of the cluster whose first history is `first_id`, or of a clone of it,
// directly or not. Clones that release 0.3.0 made have no record of their originals.
bool descends_from_cluster(const State& state, HistoryId first_id);

// For a recovery: makes `state` the origin of a new, random history at kSupportedFormatLevel. Every
// earlier watch position becomes invalid, and the object store's objects become inherited. The new
// recovery number is at least `min_recovery_number`, and above that of `state`.
void begin_history(State& state, uint64_t min_recovery_number = 0);

// After begin_history(): the new history takes the place of the cluster of `old_membership`.
void declare_replacement(State& state, const Membership& old_membership);
// After begin_history(): the new history is a cluster of its own. It becomes the first history, so
// that no client of the original follows it.
void declare_clone(State& state);

// An earlier history that used the object store, and that this one has replaced, directly or not.
struct ReplacedHistory {
  Bytes cluster_id;  // Of the object store.
  // Releases 0.4.0 and 0.5.0 set it for a recovery with neither --clone nor --replace, to the
  // version of the membership then. A later version would stop the original of that clone.
  std::optional<uint64_t> presumed_version;
  // Set by declare_replacement(). Otherwise only voters of those releases act on the claim.
  bool is_declared = false;

  static auto get_fields(auto& self) {
    return std::tie(self.cluster_id, self.presumed_version, self.is_declared);
  }
};

// It has no history that release 0.3.0 or earlier has replaced: that may have made a clone.
std::vector<ReplacedHistory> list_replaced_histories(const State& state);

// The URLs of the voters of each cluster that this history has replaced, directly or not.
std::vector<std::string> list_replaced_voter_urls(const State& state);
// The object store's round when this cluster became a clone, or zero. Earlier key prefixes are
// shared with the original.
uint64_t get_clone_round(const State& state);

// Orders the histories of one cluster: it is zero before the first recovery, and rises with each.
// It is a count only for recoveries by earlier releases. Later ones take it from the time, so that
// it also orders two recoveries that do not descend from each other.
uint64_t count_recoveries(const Membership& membership);
// Whether count_recoveries() is taken from the time, and so orders unrelated histories too.
bool has_recovery_time(const Membership& membership);

// The number of histories from which the history that has `sequence` descends.
uint64_t count_ancestors(Sequence sequence);

// Assigns the id of a cluster's first history. Does nothing if the history has an id.
struct AssignHistoryId {
  static constexpr std::string_view kName = "assign_history_id";
  static constexpr FormatLevel kFormatLevel = kHistoryFormatLevel;

  HistoryId id;

  Empty apply(State& state) const;
  static auto get_fields(auto& self) { return std::tie(self.id); }
};

}  // namespace weir::replication
