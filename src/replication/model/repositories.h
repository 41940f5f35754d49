// The repositories of the cluster.

#pragma once

#include "replication/state/state.h"

namespace weir::replication {

inline constexpr size_t kMaxRepositoryNameLength = 200;

// Changes whenever garbage collection may remove objects. See model/segments.h.
using Epoch = uint64_t;
inline constexpr Epoch kFirstEpoch = 1;

struct RepositoryRecord {
  RepositoryId id = 0;
  std::string name;
  git::HashAlgorithm hash_algorithm = git::HashAlgorithm::sha1;
  std::string default_branch;  // A full ref name, which need not exist.
  // False until a push creates main or master, or an administrator names the default branch.
  bool is_default_branch_final = false;
  Epoch epoch = kFirstEpoch;
  bool is_sweeping = false;  // Between BeginSweep and CommitSweep or AbortSweep.
  // A new State::allocate_id() whenever a ref or the default branch changes. Later RefChanges
  // therefore have greater ids.
  uint64_t refs_version = 0;
  uint64_t last_segment_index = 0;        // The index of the newest segment ever committed.
  uint64_t removed_segment_count = 0;     // Segments ever removed from the catalog.
  std::vector<Bytes> staged_segment_ids;  // See BeginSweep. Empty unless is_sweeping.
  Bytes collector_id;                     // Likewise.

  // Whether a command that was verified under `verified_epoch` can take effect.
  bool accepts_epoch(Epoch verified_epoch) const { return !is_sweeping && verified_epoch == epoch; }
  // Throws conflict unless accepts_epoch(verified_epoch).
  void check_epoch(Epoch verified_epoch) const;

  static auto get_fields(auto& self) {
    return std::tie(self.id, self.name, self.hash_algorithm, self.default_branch,
                    self.is_default_branch_final, self.epoch, self.is_sweeping, self.refs_version,
                    self.last_segment_index, self.removed_segment_count, self.staged_segment_ids,
                    self.collector_id);
  }
};

// Throws invalid_input unless `name` consists of letters, digits, '.', '_' and '-', starts with a
// letter or digit, does not end in ".git", and has at most kMaxRepositoryNameLength characters.
void check_repository_name(std::string_view name);

std::optional<RepositoryRecord> find_repository(const State& state, std::string_view name);
std::optional<RepositoryRecord> find_repository(const State& state, RepositoryId id);
// These throw not_found.
RepositoryRecord get_repository(const State& state, std::string_view name);
RepositoryRecord get_repository(const State& state, RepositoryId id);
// In order of creation, with the deleted ones (model/deleted_repositories.h).
std::vector<RepositoryRecord> list_repositories(const State& state);

// Whether the repository is deleted or erased. Only a lookup by id finds a deleted one.
bool is_repository_deleted(const State& state, RepositoryId id);
// Throws not_found for a deleted repository too.
RepositoryRecord get_live_repository(const State& state, RepositoryId id);

// For commands: stores a changed record.
void put_repository(State& state, const RepositoryRecord& repository);
// For commands.
void put_repository_name(State& state, const RepositoryRecord& repository);
void erase_repository_name(State& state, const RepositoryRecord& repository);

// Throws conflict if the name is taken.
struct CreateRepository {
  static constexpr std::string_view kName = "create_repository";

  std::string name;
  git::HashAlgorithm hash_algorithm = git::HashAlgorithm::sha1;
  // A full ref name. If it is empty, the first of main and master to be pushed is the default.
  std::string default_branch;

  RepositoryRecord apply(State& state) const;
  static auto get_fields(auto& self) {
    return std::tie(self.name, self.hash_algorithm, self.default_branch);
  }
};

// Whether the log has erased the repository, at format level 3 or later.
bool is_repository_erased(const State& state, RepositoryId id);

// Erases the repository and every record of its RepositoryTables, with no retention period.
// From format level 4 on, it throws conflict unless the repository is deleted.
struct EraseRepository {
  static constexpr std::string_view kName = "delete_repository";

  RepositoryId repository_id = 0;

  Empty apply(State& state) const;
  static auto get_fields(auto& self) { return std::tie(self.repository_id); }
};

// A branch that was the default until the id `end_id` was allocated.
struct FormerDefaultBranch {
  uint64_t end_id = 0;
  std::string name;
  uint64_t max_change_id = 0;  // The branch's get_max_change_id() at `end_id`.

  static auto get_fields(auto& self) {
    return std::tie(self.end_id, self.name, self.max_change_id);
  }
};

// Returns those that ended after `after_id`, oldest first. They are recorded from format level 4
// on.
std::vector<FormerDefaultBranch> list_former_default_branches(const State& state,
                                                              RepositoryId repository_id,
                                                              uint64_t after_id);

// Throws conflict if the branch has locks in a scope of its own.
struct SetDefaultBranch {
  static constexpr std::string_view kName = "set_default_branch";

  RepositoryId repository_id = 0;
  std::string default_branch;  // A valid ref name under refs/heads/.

  Empty apply(State& state) const;
  static auto get_fields(auto& self) { return std::tie(self.repository_id, self.default_branch); }
};

}  // namespace weir::replication
