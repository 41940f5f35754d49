#include "server/repository/sweep_wait.h"

namespace weir::server {

Snapshot read_snapshot_outside_sweep(Repository& repository) {
  return read_snapshot_outside_sweep(repository, repository.read_refs());
}

Snapshot read_snapshot_outside_sweep(Repository& repository, RefSnapshot refs) {
  const Deadline deadline = get_deadline_after(3 * replication::kMaxSweepDuration);
  while (refs.record.is_sweeping) {
    if (Clock::now() >= deadline) {
      throw Error(ErrorCode::unavailable, "garbage collection of repository {} has not finished",
                  repository.get_name());
    }
    repository.get_replica().wait_for_change(refs.state->get_position().sequence, deadline);
    refs = repository.read_refs();
  }
  return repository.catch_up(std::move(refs));
}

}  // namespace weir::server
