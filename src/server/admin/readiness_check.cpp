#include "server/admin/readiness_check.h"

#include "platform/memory_limit.h"
#include "util/text.h"

namespace weir::server {
namespace {

constexpr std::chrono::seconds kBarrierTimeout{2};
// A node stores the commits and trees of each push, also below storage.reserved_space.
constexpr uint64_t kMinAvailableBytes = kMebibyte;
// Longer than the pauses between the retries of a background task.
constexpr std::chrono::seconds kAllocationFailurePeriod{10};

}  // namespace

std::optional<std::string> ReadinessCheck::find_problem() const {
  if (const AllocationFailures failures = get_allocation_failures();
      failures.count > 0 && Clock::now() < failures.last_time + kAllocationFailurePeriod) {
    return fmt::format(
        "the node is out of memory: an allocation failed {:.0f} s ago, with a limit of {}",
        get_seconds_since(failures.last_time), format_byte_count(read_memory_limit_bytes()));
  }
  // The checks below wait for that disk.
  if (replica.has_degraded_disk()) {
    return "the disk syncs much more slowly than those of a majority of the voters";
  }
  try {
    replica.read_current_state(kBarrierTimeout);
    replica.check_write_quorum(kBarrierTimeout);
    if (replica.get_options().self.role == replication::Role::voter) {
      incarnation.record_in_log();
    }
  } catch (const Error& error) {
    const std::string problem = replica.get_status().problem;
    return problem.empty() ? error.what() : problem;
  }
  if (!replica.get_status().has_joined) {
    return "the node has not finished joining the cluster, or has been removed from it";
  }
  // An edge reads through a voter meanwhile.
  if (replica.get_options().self.role == replication::Role::voter && !repositories.is_indexed()) {
    return "the node is loading its repositories";
  }
  if (disk.get_available_bytes() < kMinAvailableBytes) {
    return disk.describe_shortage() + ", so the node cannot serve new commits";
  }
  return std::nullopt;
}

}  // namespace weir::server
