// Joins the requests of concurrent callers into few batches, and sends each request once.
//
// It has no thread and no timer. A caller sends the waiting requests as soon as fewer than
// `max_running_count` batches are in progress, so a lone request is not delayed, and batches grow
// with the load. util/single_flight.h is for work that cannot be batched.

#pragma once

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <condition_variable>
#include <limits>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "util/algorithm.h"
#include "util/error.h"

namespace weir {

// The member `id` identifies a Request, and names it in a Response. Thread-safe.
template <typename Request, typename Response>
class RequestBatcher {
 public:
  // Returns at most one response for each request. The batch may have other callers' requests.
  using SendBatch = absl::FunctionRef<std::vector<Response>(const std::vector<Request>&)>;

  explicit RequestBatcher(size_t max_running_count,
                          size_t max_batch_size = std::numeric_limits<size_t>::max())
      : max_running_count_(max_running_count), max_batch_size_(max_batch_size) {}

  // Returns the responses to `requests` when each has been in a finished batch. Throws that batch's
  // error, or unavailable upon `stop_token`. A stop request never fails another caller.
  std::vector<Response> send_requests(std::span<const Request> requests,
                                      const std::stop_token& stop_token, SendBatch send_batch) {
    std::unique_lock lock(mutex_);
    std::vector<BatchPointer> batch_by_index;
    for (const Request& request : requests) {
      batch_by_index.push_back(enqueue_request(request));
    }
    std::vector<BatchPointer> batches = batch_by_index;
    sort_and_deduplicate(batches);
    wait_for_batches(batches, lock, stop_token, send_batch);

    std::vector<Response> responses;
    for (size_t index = 0; index < requests.size(); ++index) {
      const Batch& batch = *batch_by_index[index];
      if (batch.error) {
        std::rethrow_exception(batch.error);
      }
      if (const auto entry = batch.responses.find(requests[index].id);
          entry != batch.responses.end()) {
        responses.push_back(entry->second);
      }
    }
    return responses;
  }

 private:
  using RequestKey = decltype(Request::id);
  enum class BatchPhase : uint8_t { open, running, finished };

  struct Batch {
    std::vector<Request> requests;
    BatchPhase phase = BatchPhase::open;
    size_t caller_count = 0;  // Of those that wait for it.
    absl::flat_hash_map<RequestKey, Response> responses;
    std::exception_ptr error;
  };
  using BatchPointer = std::shared_ptr<Batch>;

  // The private methods need `mutex_`.
  BatchPointer enqueue_request(const Request& request) {
    BatchPointer& batch = batches_by_id_[request.id];
    if (!batch) {
      if (!newest_batch_ || newest_batch_->phase != BatchPhase::open ||
          newest_batch_->requests.size() == max_batch_size_) {
        newest_batch_ = std::make_shared<Batch>();
      }
      batch = newest_batch_;
      batch->requests.push_back(request);
    }
    return batch;
  }

  void wait_for_batches(std::span<const BatchPointer> batches, std::unique_lock<std::mutex>& lock,
                        const std::stop_token& stop_token, SendBatch send_batch) {
    for (const BatchPointer& batch : batches) {
      ++batch->caller_count;
    }
    const absl::Cleanup leave_batches = [&] {
      for (const BatchPointer& batch : batches) {
        if (--batch->caller_count == 0 && batch->phase == BatchPhase::open) {
          finish_batch(*batch);
        }
      }
    };
    const auto is_finished = [](const BatchPointer& batch) {
      return batch->phase == BatchPhase::finished;
    };
    const auto can_start = [&](const BatchPointer& batch) {
      return batch->phase == BatchPhase::open && running_count_ < max_running_count_;
    };
    while (!std::ranges::all_of(batches, is_finished)) {
      if (stop_token.stop_requested()) {
        throw Error(ErrorCode::unavailable, "the transfer was cancelled");
      }
      if (const auto batch = std::ranges::find_if(batches, can_start); batch != batches.end()) {
        run_batch(**batch, lock, stop_token, send_batch);
      } else {
        changed_.wait(lock, stop_token, [&] {
          return std::ranges::all_of(batches, is_finished) ||
                 std::ranges::any_of(batches, can_start);
        });
      }
    }
  }

  void run_batch(Batch& batch, std::unique_lock<std::mutex>& lock,
                 const std::stop_token& stop_token, SendBatch send_batch) {
    batch.phase = BatchPhase::running;
    ++running_count_;
    lock.unlock();
    try {
      for (const Response& response : send_batch(batch.requests)) {
        batch.responses.emplace(response.id, response);
      }
    } catch (...) {
      batch.error = std::current_exception();
    }
    lock.lock();
    --running_count_;
    if (batch.error && stop_token.stop_requested()) {
      batch.error = nullptr;
      batch.phase = BatchPhase::open;  // Another of its callers takes it over.
    } else {
      finish_batch(batch);
    }
    changed_.notify_all();
  }

  void finish_batch(Batch& batch) {
    batch.phase = BatchPhase::finished;
    for (const Request& request : batch.requests) {
      batches_by_id_.erase(request.id);
    }
  }

  const size_t max_running_count_;
  const size_t max_batch_size_;

  std::mutex mutex_;
  std::condition_variable_any changed_;
  absl::flat_hash_map<RequestKey, BatchPointer> batches_by_id_;  // Unfinished ones only.
  BatchPointer newest_batch_;
  size_t running_count_ = 0;
};

}  // namespace weir
