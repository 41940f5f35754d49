#include "client/virtual/content/failed_reads.h"

#include <unistd.h>

#include <algorithm>
#include <ctime>

#include "client/virtual/content/cancellation.h"
#include "platform/linux/process_info.h"
#include "util/text.h"

namespace weir::client {
namespace {

// A later repetition only waits again.
constexpr Milliseconds kRepetitionPeriod{500};
constexpr size_t kStartTimeField = 19;

uint64_t get_boot_tick_count() {
  timespec time{};
  ::clock_gettime(CLOCK_BOOTTIME, &time);
  const int64_t ticks_per_second = ::sysconf(_SC_CLK_TCK);
  return time.tv_sec * ticks_per_second + time.tv_nsec * ticks_per_second / std::nano::den;
}

// Returns 0 if the thread is unknown.
uint64_t read_start_tick_count(pid_t thread_id) {
  return parse_unsigned(read_process_status_field(std::to_string(thread_id), kStartTimeField))
      .value_or(0);
}

}  // namespace

void FailedReads::record_failure(const git::ObjectId& blob_id, uint64_t offset, size_t size,
                                 const Error& error) {
  const std::scoped_lock lock(mutex_);
  failures_.push_back({blob_id, offset, offset + size, get_deadline_after(kRepetitionPeriod), error,
                       get_boot_tick_count()});
}

void FailedReads::throw_if_repeated(const git::ObjectId& blob_id, uint64_t offset) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(failures_, [](const Failure& other) { return other.expiry_time <= Clock::now(); });
  const CancellationScope* scope = CancellationScope::find_current();
  const pid_t thread_id = scope != nullptr ? scope->get_caller_id() : 0;
  const auto failure = std::ranges::find_if(failures_, [&](const Failure& other) {
    return other.blob_id == blob_id && other.begin_offset <= offset && offset < other.end_offset &&
           std::ranges::count(other.answered_thread_ids, thread_id) == 0 &&
           read_start_tick_count(thread_id) < other.tick_count;
  });
  if (failure != failures_.end()) {
    failure->answered_thread_ids.push_back(thread_id);
    throw Error(failure->error);
  }
}

}  // namespace weir::client
