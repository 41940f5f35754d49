#include "replication/model/locks.h"

#include <algorithm>

namespace weir::replication {
namespace {

constexpr RepositoryTable<Lock> kLocks{TableId::locks};  // By path.
constexpr RepositoryTable<std::string> kPathsById{TableId::lock_paths};

// Whether `hashes` holds `path`, one of its directories or the root.
bool covers_path(const std::vector<uint64_t>& hashes, std::string_view path) {
  while (!std::ranges::binary_search(hashes, LockFence::hash_path(path))) {
    if (path.empty()) {
      return false;
    }
    const size_t slash = path.rfind('/');
    path = path.substr(0, slash == std::string_view::npos ? 0 : slash);
  }
  return true;
}

}  // namespace

std::optional<Lock> find_lock(const State& state, RepositoryId repository_id,
                              std::string_view path) {
  return state.find(kLocks.make_key(repository_id, path));
}

std::optional<Lock> find_lock(const State& state, RepositoryId repository_id, uint64_t id) {
  const std::optional<std::string> path = state.find(kPathsById.make_key(repository_id, id));
  return path ? find_lock(state, repository_id, *path) : std::nullopt;
}

void visit_locks(const State& state, RepositoryId repository_id, std::string_view prefix,
                 LockVisitor visitor) {
  state.scan(kLocks.make_key(repository_id, prefix),
             [&](ByteView /*key*/, const Lock& lock) { return visitor(lock); });
}

void visit_locks_after(const State& state, RepositoryId repository_id, uint64_t after_id,
                       LockVisitor visitor) {
  state.scan(kPathsById.make_key(repository_id), kPathsById.make_key(repository_id, after_id + 1),
             [&](ByteView /*key*/, const std::string& path) {
               return visitor(*find_lock(state, repository_id, path));
             });
}

bool has_lock_with_prefix(const State& state, RepositoryId repository_id, std::string_view prefix) {
  bool has_lock = false;
  visit_locks(state, repository_id, prefix, [&](const Lock& /*lock*/) {
    has_lock = true;
    return false;
  });
  return has_lock;
}

bool LockFence::is_outdated(const State& state, RepositoryId repository_id,
                            std::string_view author) const {
  bool is_covered = false;
  if (!path_hashes.empty()) {
    visit_locks_after(state, repository_id, last_checked_id, [&](const Lock& lock) {
      is_covered = lock.owner != author && covers_path(path_hashes, lock.path);
      return !is_covered;
    });
  }
  return is_covered;
}

std::vector<Lock> AcquireLocks::find_conflicts(const State& state) const {
  std::vector<Lock> conflicts;
  for (const std::string& path : paths) {
    std::optional<Lock> lock = find_lock(state, repository_id, path);
    if (lock && (lock->owner != owner || lock->workspace_id != workspace_id) &&
        conflicts.size() < kMaxReportedConflicts) {
      conflicts.push_back(std::move(*lock));
    }
  }
  return conflicts;
}

AcquireLocksResult AcquireLocks::apply(State& state) const {
  get_repository(state, repository_id);
  AcquireLocksResult result{.conflicts = find_conflicts(state)};
  if (!result.conflicts.empty()) {
    return result;
  }
  for (const std::string& path : paths) {
    if (!find_lock(state, repository_id, path)) {
      const uint64_t id = state.allocate_id();
      state.put(kLocks.make_key(repository_id, path),
                Lock{id, path, owner, workspace_id, unix_time});
      state.put(kPathsById.make_key(repository_id, id), path);
      result.new_lock_ids.push_back(id);
    }
  }
  return result;
}

Empty ReleaseLocks::apply(State& state) const {
  for (const uint64_t id : lock_ids) {
    if (const std::optional<Lock> lock = find_lock(state, repository_id, id)) {
      state.erase(kLocks.make_key(repository_id, lock->path));
      state.erase(kPathsById.make_key(repository_id, id));
    }
  }
  return {};
}

}  // namespace weir::replication
