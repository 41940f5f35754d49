#include "server/checks/state_size_check.h"

#include "platform/memory_limit.h"
#include "util/text.h"

namespace weir::server {
namespace {

constexpr uint64_t kStateMemoryDivisor = 4;
constexpr size_t kMaxUncheckedUpdateCount = 16;
// An update writes the ref, the record of the change and its index entry, each with the name.
constexpr uint64_t kMemoryPerUpdate = 700;
constexpr uint64_t kMemoryPerNameByte = 3;

}  // namespace

void check_state_size(const replication::State& state, std::span<const CheckedUpdate> updates) {
  size_t update_count = 0;
  uint64_t added_bytes = 0;
  for (const CheckedUpdate& checked : updates) {
    if (checked.refusal.empty() && !checked.update.new_value.is_zero()) {
      ++update_count;
      added_bytes += kMemoryPerUpdate + (kMemoryPerNameByte * checked.update.name.size());
    }
  }
  if (update_count <= kMaxUncheckedUpdateCount) {
    return;
  }
  const uint64_t total_bytes = state.get_map().get_memory_bytes() + added_bytes;
  const uint64_t limit_bytes = read_memory_limit_bytes() / kStateMemoryDivisor;
  if (total_bytes > limit_bytes) {
    throw Error(ErrorCode::limit_exceeded,
                "{} ref updates would take the cluster's refs and their history to {} of memory on "
                "each node, and the limit is {}, a quarter of this node's memory limit",
                update_count, format_byte_count(total_bytes), format_byte_count(limit_bytes));
  }
}

}  // namespace weir::server
