#include "platform/memory_limit.h"

#include <malloc.h>
#include <sys/resource.h>
#include <unistd.h>

#include <atomic>
#include <fstream>
#include <new>
#include <thread>

#include "platform/file.h"
#include "platform/threads.h"

namespace weir {
namespace {

constexpr int kMinMappedBlockBytes = 4 * kMebibyte;
constexpr std::chrono::seconds kAllocationTimeout{2};
constexpr std::chrono::seconds kCommittedAllocationTimeout{30};
constexpr Milliseconds kAllocationRetryInterval{20};

std::atomic<uint64_t> allocation_failure_count = 0;
std::atomic<Clock::time_point> last_allocation_failure_time;
std::atomic<Deadline> committed_wait_end_time = Deadline::min();
thread_local int committed_scope_count = 0;

// operator new calls it after each failed attempt, and tries again if it returns.
void handle_allocation_failure() {
  // It is not told of a success, so failures that are this close count as one shortage.
  constexpr std::chrono::seconds kMaxFailureGap{1};
  thread_local Deadline shortage_start_time;
  thread_local Deadline shortage_end_time = Deadline::min();

  const Clock::time_point now = Clock::now();
  last_allocation_failure_time = now;
  if (now > std::exchange(shortage_end_time, now + kMaxFailureGap)) {
    shortage_start_time = now;
    ++allocation_failure_count;
  }
  const bool is_committed = committed_scope_count > 0;
  if (now - shortage_start_time >=
      (is_committed ? kCommittedAllocationTimeout : kAllocationTimeout)) {
    throw std::bad_alloc();
  }
  if (is_committed) {
    committed_wait_end_time = now + (5 * kAllocationRetryInterval);
  }
  std::this_thread::sleep_for(kAllocationRetryInterval);
}

// A group is also bound by the limits of its ancestors.
uint64_t read_hierarchy_limit_bytes(const Path& root, Path group, std::string_view file_name) {
  uint64_t limit_bytes = UINT64_MAX;
  for (;; group = group.parent_path()) {
    // The value "max", and a file that is absent, fail the extraction.
    if (uint64_t value = 0; std::ifstream(root / group.relative_path() / file_name) >> value) {
      limit_bytes = std::min(limit_bytes, value);
    }
    if (!group.has_relative_path()) {
      return limit_bytes;
    }
  }
}

uint64_t read_control_group_limit_bytes() {
  constexpr std::string_view kVersion1Marker = ":memory:";
  constexpr std::string_view kVersion2Prefix = "0::";
  uint64_t limit_bytes = UINT64_MAX;
  std::ifstream groups("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    if (const size_t offset = line.find(kVersion1Marker); offset != std::string::npos) {
      return read_hierarchy_limit_bytes("/sys/fs/cgroup/memory",
                                        line.substr(offset + kVersion1Marker.size()),
                                        "memory.limit_in_bytes");
    }
    if (line.starts_with(kVersion2Prefix)) {
      limit_bytes = read_hierarchy_limit_bytes("/sys/fs/cgroup",
                                               line.substr(kVersion2Prefix.size()), "memory.max");
    }
  }
  return limit_bytes;
}

}  // namespace

uint64_t read_data_limit_bytes() {
  rlimit data_limit{};
  ::getrlimit(RLIMIT_DATA, &data_limit);
  return data_limit.rlim_cur;
}

void limit_allocator_retention() {
  ::mallopt(M_MMAP_THRESHOLD, kMinMappedBlockBytes);
  ::mallopt(M_TRIM_THRESHOLD, 2 * kMinMappedBlockBytes);
  // The largest size that each arena has had counts against RLIMIT_DATA, even after a trim.
  constexpr uint64_t kDataLimitBytesPerArena = 512 * kMebibyte;
  const uint64_t arena_count =
      std::clamp<uint64_t>(read_data_limit_bytes() / kDataLimitBytesPerArena, 1, get_core_count());
  ::mallopt(M_ARENA_MAX, static_cast<int>(arena_count));
}

void release_free_memory() {
  ::malloc_trim(0);
}

uint64_t read_memory_limit_bytes() {
  const auto machine_bytes =
      static_cast<uint64_t>(::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE));
  return std::min({machine_bytes, read_data_limit_bytes(), read_control_group_limit_bytes()});
}

void record_allocation_failures() {
  std::set_new_handler(handle_allocation_failure);
}

AllocationFailures get_allocation_failures() {
  return {allocation_failure_count, last_allocation_failure_time};
}

CommittedWorkScope::CommittedWorkScope() {
  ++committed_scope_count;
}

CommittedWorkScope::~CommittedWorkScope() {
  --committed_scope_count;
}

bool is_committed_work_waiting() {
  return Clock::now() < committed_wait_end_time.load();
}

}  // namespace weir
