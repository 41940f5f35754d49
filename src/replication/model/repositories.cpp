#include "replication/model/repositories.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "replication/model/format_level.h"
#include "replication/model/refs.h"
#include "replication/model/rules.h"
#include "util/text.h"

namespace weir::replication {
namespace {

constexpr FormatLevel kErasureRecordFormatLevel = 3;
constexpr FormatLevel kCheckedErasureFormatLevel = 4;
constexpr FormatLevel kFormerDefaultBranchFormatLevel = 4;
// By FormerDefaultBranch::end_id.
constexpr RepositoryTable<FormerDefaultBranch> kFormerDefaultBranches{
    TableId::former_default_branches};

// The rows stay for good, since a node may return with the files at any time.
constexpr Table<Empty> kErasedRepositories{TableId::erased_repositories};
constexpr Table<RepositoryRecord> kRepositories{TableId::repositories};
constexpr Table<RepositoryId> kIdsByName{TableId::repository_names};

void check_branch_name(std::string_view name) {
  if (!name.starts_with("refs/heads/")) {
    throw Error(ErrorCode::invalid_input, "default branch {} is not under refs/heads/",
                quote_text(name));
  }
}

}  // namespace

void RepositoryRecord::check_epoch(Epoch verified_epoch) const {
  if (!accepts_epoch(verified_epoch)) {
    throw Error(ErrorCode::conflict,
                "garbage collection has moved repository {} from epoch {} to epoch {}; try again",
                name, verified_epoch, epoch);
  }
}

void check_repository_name(std::string_view name) {
  const bool has_valid_characters = std::ranges::all_of(name, [](char character) {
    return absl::ascii_isalnum(character) || character == '.' || character == '_' ||
           character == '-';
  });
  if (name.empty() || name.size() > kMaxRepositoryNameLength || !has_valid_characters ||
      !absl::ascii_isalnum(name.front()) || name.ends_with(".git")) {
    throw Error(ErrorCode::invalid_input,
                "invalid repository name {}: use at most {} letters, digits, '.', '_' and '-', "
                "start with a letter or digit, and omit the .git suffix",
                quote_text(name), kMaxRepositoryNameLength);
  }
}

std::optional<RepositoryRecord> find_repository(const State& state, std::string_view name) {
  const std::optional<RepositoryId> id = state.find(kIdsByName.make_key(name));
  return id ? find_repository(state, *id) : std::nullopt;
}

std::optional<RepositoryRecord> find_repository(const State& state, RepositoryId id) {
  return state.find(kRepositories.make_key(id));
}

RepositoryRecord get_repository(const State& state, std::string_view name) {
  std::optional<RepositoryRecord> repository = find_repository(state, name);
  if (!repository) {
    throw Error(ErrorCode::not_found, "repository {} does not exist", quote_text(name));
  }
  return std::move(*repository);
}

RepositoryRecord get_repository(const State& state, RepositoryId id) {
  std::optional<RepositoryRecord> repository = find_repository(state, id);
  if (!repository) {
    throw Error(ErrorCode::not_found, "the repository with id {} does not exist", id);
  }
  return std::move(*repository);
}

std::vector<RepositoryRecord> list_repositories(const State& state) {
  return state.list(kRepositories.make_key());
}

bool is_repository_deleted(const State& state, RepositoryId id) {
  const std::optional<RepositoryRecord> repository = find_repository(state, id);
  return !repository || state.find(kIdsByName.make_key(repository->name)) != id;
}

RepositoryRecord get_live_repository(const State& state, RepositoryId id) {
  RepositoryRecord repository = get_repository(state, id);
  if (state.find(kIdsByName.make_key(repository.name)) != id) {
    throw Error(ErrorCode::not_found, "repository {} has been deleted", repository.name);
  }
  return repository;
}

void put_repository_name(State& state, const RepositoryRecord& repository) {
  state.put(kIdsByName.make_key(repository.name), repository.id);
}

void erase_repository_name(State& state, const RepositoryRecord& repository) {
  if (!is_repository_deleted(state, repository.id)) {
    state.erase(kIdsByName.make_key(repository.name));
  }
}

void put_repository(State& state, const RepositoryRecord& repository) {
  state.put(kRepositories.make_key(repository.id), repository);
}

RepositoryRecord CreateRepository::apply(State& state) const {
  check_repository_name(name);
  if (find_repository(state, name)) {
    throw Error(ErrorCode::conflict, "repository {} already exists", quote_text(name));
  }
  RepositoryRecord repository{
      .id = state.allocate_id(),
      .name = name,
      .hash_algorithm = hash_algorithm,
      .default_branch = default_branch.empty() ? "refs/heads/main" : default_branch,
      .is_default_branch_final = !default_branch.empty()};
  check_branch_name(repository.default_branch);
  put_repository(state, repository);
  put_repository_name(state, repository);
  if (get_format_level(state) >= 2) {
    put_default_rules(state, repository.id);
  }
  return repository;
}

bool is_repository_erased(const State& state, RepositoryId id) {
  return state.find(kErasedRepositories.make_key(id)).has_value();
}

Empty EraseRepository::apply(State& state) const {
  const RepositoryRecord repository = get_repository(state, repository_id);
  if (get_format_level(state) >= kCheckedErasureFormatLevel &&
      !is_repository_deleted(state, repository_id)) {
    throw Error(ErrorCode::conflict, "repository {} is not deleted, so it was not erased",
                quote_text(repository.name));
  }
  erase_repository_name(state, repository);
  state.erase(kRepositories.make_key(repository_id));
  state.erase_prefix(make_repository_prefix(repository_id));
  if (get_format_level(state) >= kErasureRecordFormatLevel) {
    state.put(kErasedRepositories.make_key(repository_id), {});
  }
  return {};
}

std::vector<FormerDefaultBranch> list_former_default_branches(const State& state,
                                                              RepositoryId repository_id,
                                                              uint64_t after_id) {
  std::vector<FormerDefaultBranch> branches;
  state.scan(
      kFormerDefaultBranches.make_key(repository_id),
      kFormerDefaultBranches.make_key(repository_id, after_id + 1),
      [&](ByteView /*key*/, FormerDefaultBranch branch) { branches.push_back(std::move(branch)); });
  return branches;
}

Empty SetDefaultBranch::apply(State& state) const {
  check_branch_name(default_branch);
  RepositoryRecord repository = get_repository(state, repository_id);
  const std::string former_branch = std::exchange(repository.default_branch, default_branch);
  repository.is_default_branch_final = true;
  check_lock_scopes(state, repository, get_rules(state, repository_id));
  repository.refs_version = state.allocate_id();
  put_repository(state, repository);
  if (former_branch != default_branch &&
      get_format_level(state) >= kFormerDefaultBranchFormatLevel) {
    state.put(kFormerDefaultBranches.make_key(repository_id, repository.refs_version),
              FormerDefaultBranch{repository.refs_version, former_branch,
                                  get_max_change_id(state, repository_id, former_branch)});
  }
  return {};
}

}  // namespace weir::replication
