#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "replication/log/log.h"
#include "replication/state/state_machine.h"

namespace weir::replication {

// Batches requests into log entries. One append is in flight at a time, and the next entry takes
// whatever has arrived meanwhile, so the batch size follows the load with no timer. An entry takes
// one part from each request in turn, so a huge request does not hold up small ones. Thread-safe.
class Appender {
 public:
  using Request = std::vector<RequestPart>;

  // `log` must outlive the appender.
  Appender(Log& log, Milliseconds attempt_timeout);

  // Appends each part of `request` at least once, and keeps trying for as long as the caller holds
  // `request`. The queue is therefore bounded by the number of callers.
  void enqueue(const std::shared_ptr<const Request>& request);

 private:
  struct QueuedRequest {
    std::weak_ptr<const Request> request;
    size_t next_part_index = 0;
  };
  struct Batch {
    std::vector<QueuedRequest> sources;  // Where each of `parts` came from.
    std::vector<RequestPart> parts;
  };

  void run(const std::stop_token& stop_token);
  // Blocks until the queue is not empty or a stop is requested. The batch may be empty.
  Batch take_batch(const std::stop_token& stop_token);
  bool try_append(const Batch& batch, const std::stop_token& stop_token);
  void requeue_remaining_parts(Batch batch, bool is_appended);

  Log& log_;
  AttemptTimeout attempt_timeout_;  // Used by `thread_` only.
  std::mutex mutex_;
  std::condition_variable_any enqueued_;
  std::deque<QueuedRequest> queue_;
  std::jthread thread_;
};

}  // namespace weir::replication
