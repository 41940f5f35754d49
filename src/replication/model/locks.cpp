#include "replication/model/locks.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <algorithm>

namespace weir::replication {
namespace {

constexpr FormatLevel kOwnLockFenceFormatLevel = 4;
constexpr FormatLevel kFoldedPathFenceFormatLevel = 4;

// Every path in these tables is the result of qualify_path().
constexpr RepositoryTable<LockRecord> kLocks{TableId::locks};  // By path.
constexpr RepositoryTable<std::string> kPathsById{TableId::lock_paths};
constexpr RepositoryTable<uint64_t> kIdsBySpelling{TableId::lock_spellings};
constexpr RepositoryTable<std::string> kSpellingsById{TableId::lock_spelling_keys};
// By path. A space, which no ref name contains, separates the names.
constexpr RepositoryTable<std::string> kEditBranches{TableId::locked_edits};

// No path or ref name contains a NUL.
std::string qualify_path(std::string_view scope, std::string_view path) {
  return scope.empty() ? std::string(path) : fmt::format("{0}{1}{0}{2}", '\0', scope, path);
}

LockRecord split_scope(LockRecord lock) {
  if (lock.path.starts_with('\0')) {
    const size_t end = lock.path.find('\0', 1);
    lock.scope = lock.path.substr(1, end - 1);
    lock.path.erase(0, end + 1);
  }
  return lock;
}

// A key of kIdsBySpelling is this and the lock's id.
std::string make_spelling(std::string_view scope, std::string_view folded_path) {
  return qualify_path(scope, folded_path) + '\0';
}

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

template <typename Record>
bool has_key_with_prefix(const State& state, const Key<Record>& prefix) {
  bool has_key = false;
  state.scan(prefix, [&](ByteView /*key*/, const Record& /*record*/) {
    has_key = true;
    return false;
  });
  return has_key;
}

// A lock from format level 1 has none, and the result is its own path.
std::string get_folded_path(const State& state, RepositoryId repository_id,
                            const LockRecord& lock) {
  const auto spelling = state.find(kSpellingsById.make_key(repository_id, lock.id));
  const size_t offset = qualify_path(lock.scope, "").size();
  return spelling ? spelling->substr(offset, spelling->size() - offset - 1) : lock.path;
}

}  // namespace

std::optional<LockRecord> find_lock(const State& state, RepositoryId repository_id,
                                    std::string_view path, std::string_view scope) {
  std::optional<LockRecord> lock =
      state.find(kLocks.make_key(repository_id, qualify_path(scope, path)));
  return lock ? std::optional(split_scope(std::move(*lock))) : std::nullopt;
}

std::optional<LockRecord> find_lock(const State& state, RepositoryId repository_id, uint64_t id) {
  const std::optional<std::string> path = state.find(kPathsById.make_key(repository_id, id));
  return path ? find_lock(state, repository_id, *path) : std::nullopt;
}

std::vector<LockRecord> list_locks_by_folded_path(const State& state, RepositoryId repository_id,
                                                  std::string_view scope,
                                                  std::string_view folded_path) {
  std::vector<LockRecord> locks;
  for (const uint64_t id :
       state.list(kIdsBySpelling.make_key(repository_id, make_spelling(scope, folded_path)))) {
    locks.push_back(*find_lock(state, repository_id, id));
  }
  return locks;
}

std::vector<std::string> list_lock_scopes(const State& state, RepositoryId repository_id) {
  const std::string prefix(1, '\0');
  std::vector<std::string> scopes = {""};
  for (size_t index = 0; index < scopes.size(); ++index) {
    state.scan(kLocks.make_key(repository_id, prefix),
               kLocks.make_key(repository_id, prefix + scopes[index] + '\1'),
               [&](ByteView /*key*/, LockRecord lock) {
                 scopes.push_back(split_scope(std::move(lock)).scope);
                 return false;
               });
  }
  return scopes;
}

void visit_locks(const State& state, RepositoryId repository_id, std::string_view scope,
                 std::string_view prefix, LockVisitor visitor) {
  const std::string qualified_prefix = qualify_path(scope, prefix);
  // The keys of the other scopes precede those of the empty one.
  const std::string first_path = qualified_prefix.empty() ? "\1" : qualified_prefix;
  state.scan(
      kLocks.make_key(repository_id, qualified_prefix), kLocks.make_key(repository_id, first_path),
      [&](ByteView /*key*/, LockRecord lock) { return visitor(split_scope(std::move(lock))); });
}

void visit_locks_after(const State& state, RepositoryId repository_id, uint64_t after_id,
                       LockVisitor visitor) {
  state.scan(kPathsById.make_key(repository_id), kPathsById.make_key(repository_id, after_id + 1),
             [&](ByteView /*key*/, const std::string& path) {
               return visitor(*find_lock(state, repository_id, path));
             });
}

bool has_lock_with_prefix(const State& state, RepositoryId repository_id, std::string_view scope,
                          std::string_view prefix) {
  bool has_lock = false;
  visit_locks(state, repository_id, scope, prefix, [&](const LockRecord& /*lock*/) {
    has_lock = true;
    return false;
  });
  return has_lock;
}

bool has_lock_with_folded_prefix(const State& state, RepositoryId repository_id,
                                 std::string_view scope, std::string_view folded_prefix) {
  return has_key_with_prefix(
      state, kIdsBySpelling.make_key(repository_id, qualify_path(scope, folded_prefix)));
}

uint64_t add_lock(State& state, RepositoryId repository_id, LockRecord lock,
                  std::string_view folded_path) {
  lock.id = state.allocate_id();
  lock.path = qualify_path(lock.scope, lock.path);
  state.put(kLocks.make_key(repository_id, lock.path), lock);
  state.put(kPathsById.make_key(repository_id, lock.id), lock.path);
  if (!folded_path.empty()) {
    const std::string spelling = make_spelling(lock.scope, folded_path);
    state.put(kIdsBySpelling.make_key(repository_id, spelling, lock.id), lock.id);
    state.put(kSpellingsById.make_key(repository_id, lock.id), spelling);
  }
  return lock.id;
}

std::vector<std::string> list_edit_branches(const State& state, RepositoryId repository_id,
                                            std::string_view scope, std::string_view path) {
  const std::string names =
      state.find(kEditBranches.make_key(repository_id, qualify_path(scope, path))).value_or("");
  return absl::StrSplit(names, ' ', absl::SkipEmpty());
}

bool may_have_edit_branches(const State& state, RepositoryId repository_id, std::string_view scope,
                            std::string_view prefix) {
  return has_key_with_prefix(state,
                             kEditBranches.make_key(repository_id, qualify_path(scope, prefix)));
}

void visit_edit_branches(
    const State& state, RepositoryId repository_id, std::string_view scope,
    absl::FunctionRef<void(std::string_view path, std::string_view branch)> visitor) {
  state.scan(kEditBranches.make_key(repository_id, qualify_path(scope, "")),
             [&](ByteView path, const std::string& names) {
               // Only the keys of the other scopes have a NUL here.
               if (!path.starts_with('\0')) {
                 for (const auto name : absl::StrSplit(names, ' ', absl::SkipEmpty())) {
                   visitor(path, std::string_view(name.data(), name.size()));
                 }
               }
             });
}

void set_edit_branches(State& state, RepositoryId repository_id, std::string_view scope,
                       std::string_view path, std::span<const std::string> branches) {
  const Key<std::string> key = kEditBranches.make_key(repository_id, qualify_path(scope, path));
  if (branches.empty()) {
    state.erase(key);
  } else {
    state.put(key, absl::StrJoin(branches, " "));
  }
}

void erase_edit_branches(State& state, RepositoryId repository_id,
                         absl::FunctionRef<bool(std::string_view branch)> should_erase) {
  const State previous_state = state;
  previous_state.scan(kEditBranches.make_key(repository_id),
                      [&](ByteView path, const std::string& /*names*/) {
                        // The key is qualified already, and the empty scope leaves it as it is.
                        auto branches = list_edit_branches(state, repository_id, "", path);
                        if (std::erase_if(branches, should_erase) > 0) {
                          set_edit_branches(state, repository_id, "", path, branches);
                        }
                      });
}

bool LockFence::is_outdated(const State& state, RepositoryId repository_id,
                            std::string_view author) const {
  const bool counts_own_locks = get_format_level(state) >= kOwnLockFenceFormatLevel;
  const bool counts_folded_paths = get_format_level(state) >= kFoldedPathFenceFormatLevel;
  bool is_covered = false;
  if (!path_hashes.empty()) {
    visit_locks_after(state, repository_id, last_checked_id, [&](const LockRecord& lock) {
      is_covered = (counts_own_locks || lock.owner != author) &&
                   (covers_path(path_hashes, lock.path) ||
                    (counts_folded_paths &&
                     covers_path(path_hashes, get_folded_path(state, repository_id, lock))));
      return !is_covered;
    });
  }
  return is_covered;
}

std::vector<LockRecord> AcquireLocks::find_conflicts(const State& state) const {
  std::vector<LockRecord> conflicts;
  for (const std::string& path : paths) {
    std::optional<LockRecord> lock = find_lock(state, repository_id, path);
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
      result.new_lock_ids.push_back(
          add_lock(state, repository_id, {0, path, owner, workspace_id, unix_time}, {}));
    }
  }
  return result;
}

Empty ReleaseLocks::apply(State& state) const {
  for (const uint64_t id : lock_ids) {
    if (const std::optional<std::string> path =
            state.find(kPathsById.make_key(repository_id, id))) {
      state.erase(kLocks.make_key(repository_id, *path));
      state.erase(kPathsById.make_key(repository_id, id));
    }
    if (const auto spelling = state.find(kSpellingsById.make_key(repository_id, id))) {
      state.erase(kIdsBySpelling.make_key(repository_id, *spelling, id));
      state.erase(kSpellingsById.make_key(repository_id, id));
    }
  }
  return {};
}

}  // namespace weir::replication
