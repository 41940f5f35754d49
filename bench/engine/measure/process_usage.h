// The CPU time and memory of other processes on this machine.

#pragma once

#include <sys/types.h>

#include <atomic>
#include <vector>

#include "platform/threads.h"

namespace weir::bench {

// Returns the user and system time of the running processes `parents` and their running children.
double read_cpu_seconds(const std::vector<pid_t>& parents);

// Returns the user and system time of this process, without its children.
double read_own_cpu_seconds();

// Counts the TCP connections that all programs of this network namespace have accepted.
uint64_t read_accepted_connection_count();

// Samples the resident anonymous memory of some processes and all their descendants until it is
// destroyed. Mapped files do not count: the kernel can reclaim them.
class MemorySampler {
 public:
  MemorySampler(std::vector<pid_t> roots, Clock::duration interval);

  // Returns the largest sum so far.
  uint64_t get_peak_bytes() const { return peak_bytes_; }

 private:
  void take_sample();

  const std::vector<pid_t> roots_;
  std::atomic<uint64_t> peak_bytes_ = 0;
  PeriodicTask task_;
};

}  // namespace weir::bench
