#include "replication/log/appender.h"

#include <spdlog/spdlog.h>

#include "platform/random.h"

namespace weir::replication {
namespace {

// Keeps the part headers of an entry below 100 kB.
constexpr size_t kMaxPartsPerEntry = 2'000;

// An attempt gets extra time for its size, as if the entry moved at 1 MB/s.
constexpr size_t kBytesPerMillisecond = 1'000;

}  // namespace

Appender::Appender(Log& log, Milliseconds attempt_timeout)
    : log_(log),
      attempt_timeout_(attempt_timeout),
      thread_([this](const std::stop_token& stop_token) { run(stop_token); }) {}

void Appender::enqueue(const std::shared_ptr<const Request>& request) {
  {
    const std::scoped_lock lock(mutex_);
    queue_.push_back({request});
  }
  enqueued_.notify_one();
}

void Appender::run(const std::stop_token& stop_token) {
  repeat_until_stopped("log append", stop_token, [&] {
    Batch batch = take_batch(stop_token);
    if (!batch.parts.empty()) {
      const bool is_appended = try_append(batch, stop_token);
      requeue_remaining_parts(std::move(batch), is_appended);
    }
  });
}

Appender::Batch Appender::take_batch(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  enqueued_.wait(lock, stop_token, [&] { return !queue_.empty(); });
  Batch batch;
  size_t data_bytes = 0;
  for (; !queue_.empty() && batch.parts.size() < kMaxPartsPerEntry; queue_.pop_front()) {
    if (const std::shared_ptr<const Request> request = queue_.front().request.lock()) {
      const RequestPart& part = (*request)[queue_.front().next_part_index];
      data_bytes += part.data.size();
      if (data_bytes > kMaxEntryDataBytes) {
        break;
      }
      batch.parts.push_back(part);
      batch.sources.push_back(queue_.front());
    }
  }
  return batch;
}

bool Appender::try_append(const Batch& batch, const std::stop_token& stop_token) {
  Deadline deadline = Deadline::max();
  try {
    const Bytes entry = encode_entry(generate_nonce(), batch.parts);
    deadline = get_deadline_after(attempt_timeout_.get() +
                                  Milliseconds(entry.size() / kBytesPerMillisecond));
    log_.append(entry, deadline, stop_token);
    attempt_timeout_.record_success();
    return true;
  } catch (const std::exception& error) {
    spdlog::debug("a log append will be repeated: {}", error.what());
    attempt_timeout_.record_failure(deadline);
    sleep_unless_stopped(stop_token, kRetryDelay);
    return false;
  }
}

void Appender::requeue_remaining_parts(Batch batch, bool is_appended) {
  const std::scoped_lock lock(mutex_);
  for (size_t index = 0; index < batch.parts.size(); ++index) {
    QueuedRequest& source = batch.sources[index];
    source.next_part_index += is_appended ? 1 : 0;
    if (source.next_part_index < batch.parts[index].part_count) {
      queue_.push_back(std::move(source));
    }
  }
}

}  // namespace weir::replication
