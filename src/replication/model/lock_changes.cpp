#include "replication/model/lock_changes.h"

#include <set>

#include "replication/model/retention.h"
#include "replication/model/rules.h"
#include "util/text.h"

namespace weir::replication {
namespace {

// By workspace id, then owner.
constexpr RepositoryTable<proto::LastLockRequest> kLastRequests{TableId::lock_requests};

Key<proto::LastLockRequest> make_request_key(const proto::LockChange& change) {
  return kLastRequests.make_key(change.repository_id(), change.workspace_id(), change.owner());
}

// Returns 0, or the number that supersedes the request.
uint64_t record_request(State& state, const proto::LockChange& change) {
  const auto key = make_request_key(change);
  proto::LastLockRequest last = state.find(key).value_or(proto::LastLockRequest());
  if (last.request_number() >= change.request_number()) {
    return last.request_number();
  }
  last.set_request_number(change.request_number());
  last.set_retention_clock_ms(get_retention_clock_ms(state));
  if (get_format_level(state) >= kLockCommandFormatLevel &&
      last.command_id() != change.command_id()) {
    last.set_command_id(change.command_id());
    last.set_first_lock_id(state.get_last_id() + 1);
  }
  state.put(key, last);
  return 0;
}

// Requires that record_request() has accepted `change`.
std::vector<uint64_t> list_released_ids(const State& state, const proto::LockChange& change) {
  std::vector<uint64_t> ids(change.released_lock_ids().begin(), change.released_lock_ids().end());
  if (change.is_revocation()) {
    const auto last = state.find(make_request_key(change));
    std::erase_if(ids, [&](uint64_t id) { return !last || id < last->first_lock_id(); });
  }
  return ids;
}

void update_edit_branches(State& state, const proto::LockChange& change,
                          const proto::LockPath& path) {
  if (path.obsolete_branches().empty() && path.edit_branches().empty()) {
    return;
  }
  auto branches = list_edit_branches(state, change.repository_id(), change.scope(), path.path());
  for (const std::string& branch : path.obsolete_branches()) {
    std::erase(branches, branch);
  }
  for (const std::string& branch : path.edit_branches()) {
    std::erase(branches, branch);
    branches.push_back(branch);
  }
  set_edit_branches(state, change.repository_id(), change.scope(), path.path(), branches);
}

}  // namespace

std::vector<LockRecord> ChangeLocks::find_conflicts(const State& state) const {
  std::vector<LockRecord> conflicts;
  std::set<uint64_t> conflicting_ids;
  for (const proto::LockPath& path : change.acquired_paths()) {
    std::vector<LockRecord> locks = list_locks_by_folded_path(state, change.repository_id(),
                                                              change.scope(), path.folded_path());
    // A lock from format level 1 has no folded path.
    if (auto lock = find_lock(state, change.repository_id(), path.path(), change.scope())) {
      locks.push_back(std::move(*lock));
    }
    for (LockRecord& lock : locks) {
      if ((lock.owner != change.owner() || lock.workspace_id != change.workspace_id()) &&
          conflicts.size() < AcquireLocks::kMaxReportedConflicts &&
          conflicting_ids.insert(lock.id).second) {
        conflicts.push_back(std::move(lock));
      }
    }
  }
  return conflicts;
}

ChangeLocksResult ChangeLocks::apply(State& state) const {
  const RepositoryRecord repository = get_live_repository(state, change.repository_id());
  const RepositoryId repository_id = repository.id;
  if (get_lock_scope(get_rules(state, repository_id), repository, change.scope()) !=
      change.scope()) {
    throw Error(ErrorCode::conflict, "nothing was locked: {} has just ceased to be a lock scope",
                quote_text(change.scope()));
  }
  if (const uint64_t number = change.request_number() == 0 ? 0 : record_request(state, change)) {
    return {.superseding_number = number};
  }
  if (change.is_amendment()) {
    for (const proto::LockPath& path : change.acquired_paths()) {
      const auto lock = find_lock(state, repository_id, path.path(), change.scope());
      if (lock && lock->owner == change.owner() && lock->workspace_id == change.workspace_id()) {
        update_edit_branches(state, change, path);
      }
    }
    return {};
  }
  AcquireLocksResult result{.conflicts = find_conflicts(state)};
  if (!result.conflicts.empty()) {
    return {result};
  }
  for (const proto::LockPath& path : change.acquired_paths()) {
    if (!find_lock(state, repository_id, path.path(), change.scope())) {
      result.new_lock_ids.push_back(add_lock(state, repository_id,
                                             {.path = path.path(),
                                              .owner = change.owner(),
                                              .workspace_id = change.workspace_id(),
                                              .unix_time = change.unix_time(),
                                              .scope = change.scope()},
                                             path.folded_path()));
    }
    if (get_format_level(state) >= kEditBranchListFormatLevel) {
      update_edit_branches(state, change, path);
    }
  }
  ReleaseLocks{repository_id, list_released_ids(state, change)}.apply(state);
  return {result};
}

void erase_expired_lock_requests(State& state, RepositoryId repository_id,
                                 uint64_t cutoff_clock_ms) {
  std::vector<Bytes> expired_suffixes;
  state.scan(kLastRequests.make_key(repository_id),
             [&](ByteView suffix, const proto::LastLockRequest& request) {
               if (request.retention_clock_ms() < cutoff_clock_ms) {
                 expired_suffixes.emplace_back(suffix);
               }
             });
  for (const Bytes& suffix : expired_suffixes) {
    state.erase(kLastRequests.make_key(repository_id, suffix));
  }
}

}  // namespace weir::replication
