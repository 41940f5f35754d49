// When a read ahead fails, the kernel at once repeats the read of the page that the program waits
// for. After an outage that would double the wait, so the repetition gets the same error.
// The kernel also repeats it for each other program that has waited for that page, one at a time.

#pragma once

#include <sys/types.h>

#include <mutex>
#include <vector>

#include "git/object_id.h"
#include "util/clock.h"
#include "util/error.h"

namespace weir::client {

// Thread-safe.
class FailedReads {
 public:
  void record_failure(const git::ObjectId& blob_id, uint64_t offset, size_t size,
                      const Error& error);
  // Throws the error of a read that has just failed and that covers `offset`. Each is thrown once
  // to each thread that is older than the failure, so a program's next read reaches the network.
  void throw_if_repeated(const git::ObjectId& blob_id, uint64_t offset);

 private:
  struct Failure {
    git::ObjectId blob_id;
    uint64_t begin_offset = 0;
    uint64_t end_offset = 0;
    Deadline expiry_time;
    Error error;
    uint64_t tick_count = 0;  // Since the boot, as /proc states the start time of a thread.
    std::vector<pid_t> answered_thread_ids;
  };

  std::mutex mutex_;
  std::vector<Failure> failures_;
};

}  // namespace weir::client
