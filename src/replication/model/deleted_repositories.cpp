#include "replication/model/deleted_repositories.h"

#include "replication/model/refs.h"
#include "replication/model/retention.h"
#include "util/text.h"

namespace weir::replication {
namespace {

// Not a RepositoryTable, which a backup would copy.
constexpr Table<proto::RepositoryDeletion> kDeletions{TableId::repository_deletions};

}  // namespace

std::vector<proto::RepositoryDeletion> list_repository_deletions(const State& state) {
  std::vector<proto::RepositoryDeletion> deletions = state.list(kDeletions.make_key());
  // EraseRepository leaves its record here until the retention period ends.
  std::erase_if(deletions, [&](const proto::RepositoryDeletion& deletion) {
    return !find_repository(state, deletion.repository_id());
  });
  return deletions;
}

void erase_expired_repositories(State& state, uint64_t cutoff_clock_ms) {
  for (const proto::RepositoryDeletion& deletion : state.list(kDeletions.make_key())) {
    if (deletion.retention_clock_ms() >= cutoff_clock_ms) {
      continue;
    }
    state.erase(kDeletions.make_key(deletion.repository_id()));
    if (find_repository(state, deletion.repository_id())) {
      EraseRepository{deletion.repository_id()}.apply(state);
    }
  }
}

Empty DeleteRepository::apply(State& state) const {
  const RepositoryRecord repository = get_live_repository(state, deletion.repository_id());
  erase_repository_name(state, repository);
  // If a deleted repository of this name is restored, watchers must not continue from positions of
  // this one.
  for (const proto::RepositoryDeletion& earlier : list_repository_deletions(state)) {
    if (get_repository(state, earlier.repository_id()).name == repository.name) {
      restart_ref_history(state, earlier.repository_id());
    }
  }
  proto::RepositoryDeletion record = deletion;
  record.set_retention_clock_ms(get_retention_clock_ms(state));
  state.put(kDeletions.make_key(repository.id), record);
  return {};
}

Empty UndeleteRepository::apply(State& state) const {
  const RepositoryRecord repository = get_repository(state, restoration.repository_id());
  if (find_repository(state, repository.name)) {
    throw Error(ErrorCode::conflict, "a repository named {} exists; delete it first",
                quote_text(repository.name));
  }
  put_repository_name(state, repository);
  state.erase(kDeletions.make_key(repository.id));
  return {};
}

}  // namespace weir::replication
