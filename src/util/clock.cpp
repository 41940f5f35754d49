#include "util/clock.h"

#include <condition_variable>
#include <mutex>
#include <random>

namespace weir {

int64_t get_unix_time() {
  return std::chrono::system_clock::to_time_t(std::chrono::system_clock::now());
}

bool sleep_unless_stopped(const std::stop_token& stop_token, Clock::duration duration) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop_token, duration, [] { return false; });
  return !stop_token.stop_requested();
}

Milliseconds Backoff::get_next_delay() {
  thread_local std::minstd_rand generator{std::random_device()()};
  std::uniform_int_distribution<Milliseconds::rep> distribution(limit_.count() / 2, limit_.count());
  limit_ = std::min(2 * limit_, max_delay_);
  return Milliseconds(distribution(generator));
}

}  // namespace weir
