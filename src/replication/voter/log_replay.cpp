#include "replication/voter/log_replay.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "replication/etcd/etcd_client.h"
#include "replication/etcd/workarounds/database_reader.h"
#include "replication/etcd/workarounds/wal_reader.h"
#include "replication/state/state_machine.h"

namespace weir::replication {
namespace {

// The revision of a log's first entry: etcd begins at 1, and a recovery then stores the origin.
constexpr uint64_t kMaxFirstEntryRevision = 3;

// Log entries by Raft index. A Raft entry that is not a log entry is empty.
using RaftEntries = std::map<uint64_t, Bytes>;

// Returns the Raft index that corresponds to `position`, unless `entries` does not reach back to
// it.
std::optional<uint64_t> find_applied_index(const RaftEntries& entries,
                                           const LogPosition& position) {
  for (const auto& [index, entry] : entries) {
    if (entry.empty()) {
      continue;
    }
    if (position.sequence == 0) {
      // A log that was founded by a recovery does not start from the empty state.
      const bool is_first_ever = decode_entry(entry).at(0).request_id.base_sequence == 0;
      return is_first_ever ? std::optional<uint64_t>(0) : std::nullopt;
    }
    if (compute_checksum(entry) == position.entry_checksum) {
      return index;
    }
  }
  // The origin of a recovered log is not one of its entries, but the first of them is based on it.
  const auto first =
      std::ranges::find_if(entries, [](const auto& item) { return !item.second.empty(); });
  const bool is_origin =
      entries.contains(1) && first != entries.end() &&
      decode_entry(first->second).at(0).request_id.base_sequence == position.sequence;
  return is_origin ? std::optional<uint64_t>(0) : std::nullopt;
}

// Applies the entries that follow `applied_index` with no gap. Returns the index of the last one.
uint64_t apply_entries(const RaftEntries& entries, uint64_t applied_index,
                       std::vector<State>& states) {
  for (; entries.contains(applied_index + 1); ++applied_index) {
    if (const Bytes& entry = entries.at(applied_index + 1); !entry.empty()) {
      State state = states.back();
      apply_entry(state, entry);
      states.push_back(std::move(state));
    }
  }
  return applied_index;
}

// Whether one of `entries` is certain to be later than the position of `state`.
bool has_unapplied_entry(const RaftEntries& entries, const State& state) {
  const Sequence sequence = state.get_position().sequence;
  const auto is_unapplied = [&](const RequestPart& part) {
    const Sequence base_sequence = part.request_id.base_sequence;
    return base_sequence >= sequence ||
           (part.part_count == 1 && base_sequence + kRequestWindow > sequence &&
            !find_outcome(state, part.request_id));
  };
  return std::ranges::any_of(entries | std::views::values, [&](const Bytes& entry) {
    return !entry.empty() && std::ranges::any_of(decode_entry(entry), is_unapplied);
  });
}

// Returns the entries by revision, without damaged ones. Like a write-ahead log, the result has
// index 1 if it is complete from the start.
EtcdDatabaseContent read_intact_entries(const Path& etcd_directory) {
  EtcdDatabaseContent database;
  try {
    database = read_etcd_database(etcd_directory, "weir/entry");
  } catch (const Error& error) {
    spdlog::warn("ignoring the database in {}: {}", etcd_directory.string(), error.what());
  }
  RaftEntries& entries = database.values_by_revision;
  if (!entries.empty() && entries.begin()->first <= kMaxFirstEntryRevision) {
    for (uint64_t revision = entries.begin()->first; revision > 0; --revision) {
      entries.try_emplace(revision);
    }
  }
  std::erase_if(entries, [&](const auto& item) {
    try {
      return !item.second.empty() && decode_entry(item.second).empty();
    } catch (const Error& error) {
      spdlog::warn("revision {} of etcd's database is damaged: {}", item.first, error.what());
      database.raft_index = 0;
      return true;
    }
  });
  return database;
}

}  // namespace

ReplayResult replay_log(const Path& etcd_directory, std::vector<State>& states) {
  RaftEntries entries;
  WalReader reader(etcd_directory, [&](uint64_t index, ByteView data) {
    entries.erase(entries.lower_bound(index), entries.end());
    entries.emplace(index, extract_log_entry(data));
  });
  const RaftPosition end = reader.refresh().position;
  const auto reaches_end = [&](std::optional<uint64_t> applied_index) {
    return applied_index && apply_entries(entries, *applied_index, states) >= end.index;
  };
  const auto find_index = [&](const RaftEntries& searched_entries) {
    return find_applied_index(searched_entries, states.back().get_position());
  };
  const size_t initial_count = states.size();
  if (reaches_end(find_index(entries))) {
    return {.raft_term = end.term};
  }

  // The write-ahead log begins later, or a Raft snapshot has left a gap in it.
  const EtcdDatabaseContent database = read_intact_entries(etcd_directory);
  const RaftEntries& revisions = database.values_by_revision;
  // The entries before a snapshot may be uncommitted ones that the snapshot has replaced.
  if (find_applied_index(revisions, states[initial_count - 1].get_position())) {
    states.resize(initial_count);
  }
  std::optional<uint64_t> applied_index;
  if (const std::optional<uint64_t> revision = find_index(revisions)) {
    const uint64_t last_revision = apply_entries(revisions, *revision, states);
    applied_index = find_index(entries);
    if (!applied_index && database.raft_index != 0 && last_revision == revisions.rbegin()->first) {
      applied_index = database.raft_index;
    }
  }
  if (reaches_end(applied_index)) {
    return {.raft_term = end.term};
  }
  return {.has_gap = has_unapplied_entry(entries, states.back()) ||
                     has_unapplied_entry(revisions, states.back())};
}

}  // namespace weir::replication
