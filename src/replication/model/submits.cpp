#include "replication/model/submits.h"

#include <algorithm>
#include <set>

#include "replication/model/refs.h"
#include "replication/model/retention.h"

namespace weir::replication {
namespace {

// Longer than any node or client repeats a submit, however short the retention period is.
constexpr Milliseconds kMinRecordLifetime = std::chrono::hours(1);

constexpr FormatLevel kForeignClockFormatLevel = 4;
constexpr FormatLevel kOriginalCommitFormatLevel = 5;

// By the result of make_commit_key().
constexpr RepositoryTable<proto::LandedCommit> kCommits{TableId::landed_commits};
// The keys of kCommits that a batch wrote, by the id of its last ref change.
constexpr RepositoryTable<std::vector<Bytes>> kKeysByChangeId{TableId::landed_commit_order};
// The submitted id of each replay in kCommits, by the landed id and then the key of that record.
constexpr RepositoryTable<Bytes> kOriginalIds{TableId::commit_originals};

Bytes make_commit_key(const std::string& branch, ByteView submitted_id) {
  return serialize(branch).append(submitted_id);
}

void erase_landed_commit(State& state, RepositoryId repository_id, const Bytes& key) {
  if (const auto commit = state.find(kCommits.make_key(repository_id, key))) {
    state.erase(kCommits.make_key(repository_id, key));
    state.erase(kOriginalIds.make_key(repository_id, commit->landed_id(), key));
  }
}

void put_landed_commit(State& state, RepositoryId repository_id, const Bytes& key,
                       const proto::LandedCommit& commit) {
  erase_landed_commit(state, repository_id, key);
  state.put(kCommits.make_key(repository_id, key), commit);
  if (get_format_level(state) >= kOriginalCommitFormatLevel &&
      commit.landed_id() != commit.submitted_id()) {
    state.put(kOriginalIds.make_key(repository_id, commit.landed_id(), key), commit.submitted_id());
  }
}

// A time in the future is that of the cluster whose backup was restored.
bool is_clock_recent(const State& state, uint64_t clock_ms) {
  const uint64_t now_ms = get_retention_clock_ms(state);
  return clock_ms + kMinRecordLifetime.count() > now_ms &&
         (clock_ms <= now_ms || get_format_level(state) < kForeignClockFormatLevel);
}

}  // namespace

std::optional<proto::LandedCommit> find_landed_commit(const State& state,
                                                      RepositoryId repository_id,
                                                      const std::string& branch,
                                                      const git::ObjectId& submitted_id) {
  return state.find(
      kCommits.make_key(repository_id, make_commit_key(branch, submitted_id.get_bytes())));
}

std::vector<proto::LandedCommit> list_landed_commits(const State& state, RepositoryId repository_id,
                                                     std::span<const git::ObjectId> submitted_ids) {
  std::set<Bytes> ids;
  for (const git::ObjectId& id : submitted_ids) {
    ids.emplace(id.get_bytes());
  }
  std::vector<proto::LandedCommit> commits;
  for (std::optional<Bytes> next_key = Bytes(); next_key;) {
    const auto first_key = kCommits.make_key(repository_id, *std::exchange(next_key, std::nullopt));
    state.scan(kCommits.make_key(repository_id), first_key,
               [&](ByteView key, const proto::LandedCommit& commit) {
                 const Bytes& id = commit.submitted_id();
                 if (ids.contains(id)) {
                   commits.push_back(commit);
                 }
                 // After the last id, go past every key of this branch.
                 const auto next_id = ids.upper_bound(id);
                 next_key = Bytes(key.substr(0, key.size() - id.size())) +
                            (next_id != ids.end() ? *next_id : Bytes(id.size() + 1, '\xff'));
                 return false;
               });
  }
  return commits;
}

std::vector<git::ObjectId> list_original_commits(const State& state, RepositoryId repository_id,
                                                 const git::ObjectId& landed_id) {
  std::vector<git::ObjectId> ids;
  for (const Bytes& id : state.list(kOriginalIds.make_key(repository_id, landed_id.get_bytes()))) {
    ids.push_back(git::ObjectId::from_bytes(id));
  }
  return ids;
}

uint64_t get_latest_change_id(const State& state, RepositoryId repository_id,
                              std::string_view branch) {
  const std::optional<RefChangeRecord> change =
      find_latest_ref_change(state, repository_id, branch);
  return change ? change->id : 0;
}

void erase_expired_landed_commits(State& state, RepositoryId repository_id) {
  uint64_t last_expired_id = get_last_expired_change_id(state, repository_id);
  const auto is_recent = [&](const Bytes& key, uint64_t change_id) {
    const auto commit = state.find(kCommits.make_key(repository_id, key));
    return commit && commit->change_id() == change_id && is_clock_recent(state, commit->clock_ms());
  };
  std::vector<Bytes> keys;
  state.scan(kKeysByChangeId.make_key(repository_id), [&](ByteView change_id,
                                                          const std::vector<Bytes>& batch_keys) {
    const auto id = load_big_endian<uint64_t>(change_id.data());
    if (id > last_expired_id) {
      return false;
    }
    if (std::ranges::any_of(batch_keys, [&](const Bytes& key) { return is_recent(key, id); })) {
      last_expired_id = id - 1;
      return false;
    }
    keys.insert(keys.end(), batch_keys.begin(), batch_keys.end());
    return true;
  });
  for (const Bytes& key : keys) {
    const auto commit = state.find(kCommits.make_key(repository_id, key));
    if (commit && commit->change_id() <= last_expired_id) {
      erase_landed_commit(state, repository_id, key);
    }
  }
  state.erase_range(kKeysByChangeId.make_key(repository_id).bytes,
                    kKeysByChangeId.make_key(repository_id, last_expired_id + 1).bytes);
}

bool CommitSubmits::apply(State& state) const {
  if (get_latest_change_id(state, repository_id, batch.branch()) != batch.base_change_id()) {
    return false;
  }
  const State initial_state = state;
  for (const CommitPush& step : steps) {
    const UpdateRefsResult result = step.apply(state);
    if (result.is_epoch_stale || result.is_check_outdated || !result.rejections.empty()) {
      state = initial_state;
      return false;
    }
  }
  const uint64_t change_id = get_latest_change_id(state, repository_id, batch.branch());
  std::vector<Bytes> keys;
  for (proto::LandedCommit commit : batch.commits()) {
    commit.set_change_id(change_id);
    commit.set_clock_ms(get_retention_clock_ms(state));
    keys.push_back(make_commit_key(batch.branch(), commit.submitted_id()));
    put_landed_commit(state, repository_id, keys.back(), commit);
  }
  state.put(kKeysByChangeId.make_key(repository_id, change_id), keys);
  return true;
}

}  // namespace weir::replication
