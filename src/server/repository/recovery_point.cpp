#include "server/repository/recovery_point.h"

namespace weir::server {
namespace {

constexpr Milliseconds kPollInterval{200};

replication::StatePtr set_initial_point(replication::Replica& replica) {
  replication::StatePtr state = replica.get_state();
  replica.set_recovery_point(state);
  return state;
}

}  // namespace

RecoveryPointTracker::RecoveryPointTracker(RepositoryRegistry& repositories)
    : repositories_(repositories),
      candidate_(set_initial_point(repositories.get_replica())),
      task_("recovery point", kPollInterval, [this](const auto&) { advance_point(); }) {}

void RecoveryPointTracker::advance_point() {
  const std::scoped_lock lock(mutex_);
  const replication::StatePtr latest = repositories_.get_replica().get_state();
  for (const replication::StatePtr& state : {latest, candidate_}) {
    if (has_catalogs(*state)) {
      repositories_.get_replica().set_recovery_point(state);
      candidate_ = latest;
      return;
    }
  }
}

bool RecoveryPointTracker::has_catalogs(const replication::State& state) {
  return std::ranges::all_of(repositories_.list_repositories(), [&](const auto& repository) {
    const auto record = find_repository(state, repository->get_id());
    return !record || repository->has_catalog(*record);
  });
}

}  // namespace weir::server
