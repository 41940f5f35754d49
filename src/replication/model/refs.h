// Refs, and the record of their changes. A change record is both the audit log entry and the
// garbage collection root that keeps the superseded value, until the retention period ends.

#pragma once

#include "replication/model/repositories.h"

namespace weir::replication {

struct RefRecord {
  git::ObjectId value;
  std::optional<git::ObjectId> peeled_value;  // For an annotated tag, the non-tag object behind it.

  static auto get_fields(auto& self) { return std::tie(self.value, self.peeled_value); }
};

struct RefChangeRecord {
  uint64_t id = 0;  // Increases in the order in which changes took effect.
  std::string name;
  git::ObjectId old_value;  // Zero for a creation.
  git::ObjectId new_value;  // Zero for a deletion.
  std::string author;
  uint64_t unix_time = 0;           // The submitter's wall clock. For display only.
  uint64_t retention_clock_ms = 0;  // See model/retention.h.

  static auto get_fields(auto& self) {
    return std::tie(self.id, self.name, self.old_value, self.new_value, self.author, self.unix_time,
                    self.retention_clock_ms);
  }
};

std::optional<RefRecord> find_ref(const State& state, RepositoryId repository_id,
                                  std::string_view name);

// Visits the refs whose names start with `prefix`, in bytewise order. It costs what it visits.
// `name` is valid for as long as `state`.
void visit_refs(const State& state, RepositoryId repository_id, std::string_view prefix,
                absl::FunctionRef<void(std::string_view name, const RefRecord& ref)> visitor);

bool has_refs(const State& state, RepositoryId repository_id);

// The branch that HEAD names: the default branch, or the first branch while the default branch is
// neither final nor present. The result does not exist in a repository with no branches.
std::string get_head_branch(const State& state, const RepositoryRecord& repository);
// Whether there are branches, and none is known to be the trunk.
bool has_branches_without_default(const State& state, const RepositoryRecord& repository);

// Visits the retained changes with ids above `after_id`, oldest first, until `visitor` returns
// false.
void visit_ref_changes(const State& state, RepositoryId repository_id, uint64_t after_id,
                       absl::FunctionRef<bool(const RefChangeRecord& change)> visitor);

std::optional<RefChangeRecord> find_ref_change(const State& state, RepositoryId repository_id,
                                               uint64_t change_id);

// The newest change of ref `name`, if it is still retained.
std::optional<RefChangeRecord> find_latest_ref_change(const State& state,
                                                      RepositoryId repository_id,
                                                      std::string_view name);

// The nonce of the push that made a retained change: 0 if it had none, and nullopt for a change
// from format level 1, which recorded none.
std::optional<uint64_t> find_push_nonce(const State& state, RepositoryId repository_id,
                                        uint64_t change_id);

// Every change with a greater id is retained. It is kept from format level 2 on.
uint64_t get_last_expired_change_id(const State& state, RepositoryId repository_id);

// No change of ref `name`, retained or expired, has a greater id.
uint64_t get_max_change_id(const State& state, RepositoryId repository_id, std::string_view name);

// Whether a change with an id above `after_id` may have expired, of a ref that `pattern` matches
// (model/protection.h). From format level 3 on, changes of other refs do not count, except those
// of deleted refs in the same directory: see get_summary_directory() in refs.cpp.
bool has_expired_ref_changes(const State& state, const RepositoryRecord& repository,
                             std::string_view pattern, uint64_t after_id);

// A client that has seen only ids below the result has seen other refs under this repository's
// name, and no change describes the difference: the repository was created, restored or recovered
// since.
uint64_t get_ref_history_start_id(const State& state, RepositoryId repository_id);
// For commands, from format level 2 on: makes a new id the result of get_ref_history_start_id().
void restart_ref_history(State& state, RepositoryId repository_id);

// For commands: whether creating `name` would make one ref a directory prefix of another. Returns
// the other ref's name.
std::optional<std::string> find_conflicting_ref(const State& state, RepositoryId repository_id,
                                                std::string_view name);

// For commands: makes `change` take effect and records it under a new id and the current clock.
void write_ref(State& state, RepositoryId repository_id, RefChangeRecord change,
               const std::optional<git::ObjectId>& peeled_value, uint64_t push_nonce);

// For commands: erases up to `max_count` of the changes made before `cutoff_clock_ms`, and returns
// their number.
size_t erase_expired_ref_changes(State& state, RepositoryId repository_id, uint64_t cutoff_clock_ms,
                                 size_t max_count);

}  // namespace weir::replication
