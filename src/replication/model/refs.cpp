#include "replication/model/refs.h"

#include "git/patterns.h"
#include "replication/model/format_level.h"
#include "replication/model/protection.h"
#include "replication/model/retention.h"

namespace weir::replication {
namespace {

constexpr RepositoryTable<RefRecord> kRefs{TableId::refs};                          // By name.
constexpr RepositoryTable<RefChangeRecord> kChanges{TableId::ref_changes};          // By id.
constexpr RepositoryTable<uint64_t> kLatestChangeIds{TableId::latest_ref_changes};  // By name.
constexpr RepositoryTable<uint64_t> kNonces{TableId::ref_change_nonces};            // By change id.
constexpr RepositoryTable<uint64_t> kLastExpiredId{TableId::last_expired_change_id};
constexpr RepositoryTable<uint64_t> kHistoryStartId{TableId::ref_history_start_id};
// The id of the last expired change: of an existing ref by its name, of the deleted refs by their
// summary directory, and under the empty key of all refs before this table was kept.
constexpr RepositoryTable<uint64_t> kExpiredIds{TableId::expired_change_ids};
constexpr FormatLevel kExpiredIdsFormatLevel = 3;

// The directory of `name` with its final slash, cut to three components, as in "refs/heads/ada/".
// One record for each directory keeps short-lived branches from growing kExpiredIds.
std::string_view get_summary_directory(std::string_view name) {
  size_t length = 0;
  for (int depth = 0; depth < 3 && name.find('/', length) != std::string_view::npos; ++depth) {
    length = name.find('/', length) + 1;
  }
  return name.substr(0, length);
}

void record_expired_change(State& state, RepositoryId repository_id,
                           const RefChangeRecord& change) {
  if (!state.find(kExpiredIds.make_key(repository_id))) {
    state.put(kExpiredIds.make_key(repository_id),
              get_last_expired_change_id(state, repository_id));
  }
  std::string_view key = change.name;
  if (change.new_value.is_zero()) {
    state.erase(kExpiredIds.make_key(repository_id, key));
    key = get_summary_directory(key);
  }
  state.put(kExpiredIds.make_key(repository_id, key), change.id);
}

std::optional<std::string> find_first_ref(const State& state, RepositoryId repository_id,
                                          const std::string& prefix) {
  std::optional<std::string> name;
  state.scan(kRefs.make_key(repository_id, prefix), [&](ByteView suffix, const RefRecord& /*ref*/) {
    name = prefix + std::string(suffix);
    return false;
  });
  return name;
}

}  // namespace

std::optional<RefRecord> find_ref(const State& state, RepositoryId repository_id,
                                  std::string_view name) {
  return state.find(kRefs.make_key(repository_id, name));
}

void visit_refs(const State& state, RepositoryId repository_id, std::string_view prefix,
                absl::FunctionRef<void(std::string_view name, const RefRecord& ref)> visitor) {
  state.scan(kRefs.make_key(repository_id), kRefs.make_key(repository_id, prefix),
             [&](std::string_view name, const RefRecord& ref) {
               if (!name.starts_with(prefix)) {
                 return false;
               }
               visitor(name, ref);
               return true;
             });
}

bool has_refs(const State& state, RepositoryId repository_id) {
  return find_first_ref(state, repository_id, "").has_value();
}

std::string get_head_branch(const State& state, const RepositoryRecord& repository) {
  if (repository.is_default_branch_final) {
    return repository.default_branch;
  }
  return find_first_ref(state, repository.id, "refs/heads/").value_or(repository.default_branch);
}

bool has_branches_without_default(const State& state, const RepositoryRecord& repository) {
  return !repository.is_default_branch_final &&
         find_first_ref(state, repository.id, "refs/heads/").has_value();
}

void visit_ref_changes(const State& state, RepositoryId repository_id, uint64_t after_id,
                       absl::FunctionRef<bool(const RefChangeRecord& change)> visitor) {
  state.scan(kChanges.make_key(repository_id), kChanges.make_key(repository_id, after_id + 1),
             [&](ByteView /*key*/, const RefChangeRecord& change) { return visitor(change); });
}

std::optional<RefChangeRecord> find_ref_change(const State& state, RepositoryId repository_id,
                                               uint64_t change_id) {
  return state.find(kChanges.make_key(repository_id, change_id));
}

std::optional<RefChangeRecord> find_latest_ref_change(const State& state,
                                                      RepositoryId repository_id,
                                                      std::string_view name) {
  const std::optional<uint64_t> id = state.find(kLatestChangeIds.make_key(repository_id, name));
  return id ? find_ref_change(state, repository_id, *id) : std::nullopt;
}

std::optional<uint64_t> find_push_nonce(const State& state, RepositoryId repository_id,
                                        uint64_t change_id) {
  if (get_format_level_of_id(state, change_id) < 2) {
    return std::nullopt;
  }
  return state.find(kNonces.make_key(repository_id, change_id)).value_or(0);
}

uint64_t get_last_expired_change_id(const State& state, RepositoryId repository_id) {
  return state.find(kLastExpiredId.make_key(repository_id)).value_or(0);
}

uint64_t get_max_change_id(const State& state, RepositoryId repository_id, std::string_view name) {
  if (const auto change = find_latest_ref_change(state, repository_id, name)) {
    return change->id;
  }
  return state.find(kExpiredIds.make_key(repository_id, name))
      .value_or(get_last_expired_change_id(state, repository_id));
}

bool has_expired_ref_changes(const State& state, const RepositoryRecord& repository,
                             std::string_view pattern, uint64_t after_id) {
  const uint64_t last_expired_id = get_last_expired_change_id(state, repository.id);
  const auto find_expired_id = [&](std::string_view key) {
    return state.find(kExpiredIds.make_key(repository.id, key));
  };
  if (after_id >= last_expired_id) {
    return false;
  }
  if (after_id < find_expired_id("").value_or(last_expired_id)) {
    return true;
  }
  const std::string_view glob =
      pattern == kDefaultBranchPattern ? repository.default_branch : pattern;
  const std::string_view prefix = git::get_literal_prefix(glob);
  // A ref that has its own record was not deleted by an expired change after that.
  const bool has_own_record = prefix == glob && !glob.ends_with('/') && find_expired_id(glob);
  bool has_expired =
      !has_own_record && after_id < find_expired_id(get_summary_directory(prefix)).value_or(0);
  state.scan(kExpiredIds.make_key(repository.id, prefix), [&](ByteView suffix, uint64_t id) {
    const std::string key = fmt::format("{}{}", prefix, suffix);
    // A glob may match names in a directory without matching the directory.
    const bool is_directory_of_glob = key.ends_with('/') && prefix != glob;
    has_expired =
        has_expired ||
        (after_id < id && (is_directory_of_glob || match_ref_pattern(repository, pattern, key)));
    return !has_expired;
  });
  return has_expired;
}

uint64_t get_ref_history_start_id(const State& state, RepositoryId repository_id) {
  return state.find(kHistoryStartId.make_key(repository_id)).value_or(repository_id);
}

void restart_ref_history(State& state, RepositoryId repository_id) {
  state.put(kHistoryStartId.make_key(repository_id), state.allocate_id());
}

std::optional<std::string> find_conflicting_ref(const State& state, RepositoryId repository_id,
                                                std::string_view name) {
  for (size_t slash = name.find('/'); slash != std::string_view::npos;
       slash = name.find('/', slash + 1)) {
    if (find_ref(state, repository_id, name.substr(0, slash))) {
      return std::string(name.substr(0, slash));
    }
  }
  return find_first_ref(state, repository_id, std::string(name) + '/');
}

void write_ref(State& state, RepositoryId repository_id, RefChangeRecord change,
               const std::optional<git::ObjectId>& peeled_value, uint64_t push_nonce) {
  if (change.new_value.is_zero()) {
    state.erase(kRefs.make_key(repository_id, change.name));
  } else {
    state.put(kRefs.make_key(repository_id, change.name),
              RefRecord{change.new_value, peeled_value});
  }
  change.id = state.allocate_id();
  change.retention_clock_ms = get_retention_clock_ms(state);
  state.put(kChanges.make_key(repository_id, change.id), change);
  state.put(kLatestChangeIds.make_key(repository_id, change.name), change.id);
  if (push_nonce != 0 && get_format_level(state) >= 2) {
    state.put(kNonces.make_key(repository_id, change.id), push_nonce);
  }
}

size_t erase_expired_ref_changes(State& state, RepositoryId repository_id, uint64_t cutoff_clock_ms,
                                 size_t max_count) {
  std::vector<RefChangeRecord> expired_changes;
  visit_ref_changes(state, repository_id, 0, [&](const RefChangeRecord& change) {
    if (change.retention_clock_ms >= cutoff_clock_ms || expired_changes.size() == max_count) {
      return false;
    }
    expired_changes.push_back(change);
    return true;
  });
  for (const RefChangeRecord& change : expired_changes) {
    if (get_format_level(state) >= kExpiredIdsFormatLevel) {
      record_expired_change(state, repository_id, change);
    }
    state.erase(kChanges.make_key(repository_id, change.id));
    state.erase(kNonces.make_key(repository_id, change.id));
    const Key<uint64_t> latest_key = kLatestChangeIds.make_key(repository_id, change.name);
    if (state.find(latest_key) == change.id) {
      state.erase(latest_key);
    }
  }
  if (!expired_changes.empty() && get_format_level(state) >= 2) {
    state.put(kLastExpiredId.make_key(repository_id), expired_changes.back().id);
  }
  return expired_changes.size();
}

}  // namespace weir::replication
