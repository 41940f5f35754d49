// A library for LD_PRELOAD that delays the threads of Weir's programs at random: at their start, at
// their wake-ups, and around their sends, syncs and renames. `pytest --jitter` loads it.

#include <dlfcn.h>
#include <pthread.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <memory>
#include <random>
#include <thread>

namespace {

constexpr double kDelayProbability = 0.02;
constexpr int kMaxDelayMilliseconds = 250;
// The next delay of a thread starts no sooner than this many times the length of its last one.
constexpr int kDelaySpacingFactor = 4;

std::chrono::milliseconds choose_delay() {
  using Clock = std::chrono::steady_clock;
  static const bool is_enabled = std::strstr(program_invocation_short_name, "weir") != nullptr ||
                                 std::strstr(program_invocation_short_name, "_test") != nullptr;
  thread_local std::minstd_rand generator(std::random_device{}());
  thread_local Clock::time_point next_delay_time;
  if (!is_enabled || !std::bernoulli_distribution(kDelayProbability)(generator) ||
      Clock::now() < next_delay_time) {
    return {};
  }
  const std::chrono::milliseconds delay(1 + (generator() % kMaxDelayMilliseconds));
  next_delay_time = Clock::now() + kDelaySpacingFactor * delay;
  return delay;
}

[[gnu::constructor]] void delay_thread() {
  const int error_number = errno;
  std::this_thread::sleep_for(choose_delay());
  errno = error_number;
}

template <auto function>
auto call_original(const char* name, auto... arguments) {
  static const auto original = reinterpret_cast<decltype(function)>(::dlsym(RTLD_NEXT, name));
  return original(arguments...);
}

template <auto function>
auto call_between_delays(const char* name, auto... arguments) {
  delay_thread();
  const auto result = call_original<function>(name, arguments...);
  delay_thread();
  return result;
}

// The caller of a wait checks its condition again, so `mutex` may be released once more.
int delay_wake_up(pthread_mutex_t* mutex, int result) {
  if (const std::chrono::milliseconds delay = choose_delay(); delay.count() > 0) {
    ::pthread_mutex_unlock(mutex);
    std::this_thread::sleep_for(delay);
    ::pthread_mutex_lock(mutex);
  }
  return result;
}

struct ThreadStart {
  void* (*function)(void*);
  void* argument;
};

void* run_delayed_thread(void* pointer) {
  const std::unique_ptr<ThreadStart> start(static_cast<ThreadStart*>(pointer));
  delay_thread();
  return start->function(start->argument);
}

}  // namespace

extern "C" {

ssize_t send(int socket, const void* data, size_t size, int flags) {
  return call_between_delays<send>("send", socket, data, size, flags);
}

ssize_t sendmsg(int socket, const msghdr* message, int flags) {
  return call_between_delays<sendmsg>("sendmsg", socket, message, flags);
}

int fsync(int descriptor) {
  return call_between_delays<fsync>("fsync", descriptor);
}

int fdatasync(int descriptor) {
  return call_between_delays<fdatasync>("fdatasync", descriptor);
}

int rename(const char* source, const char* target) noexcept {
  return call_between_delays<rename>("rename", source, target);
}

int pthread_cond_wait(pthread_cond_t* condition, pthread_mutex_t* mutex) {
  return delay_wake_up(mutex,
                       call_original<pthread_cond_wait>("pthread_cond_wait", condition, mutex));
}

int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock,
                           const timespec* deadline) {
  return delay_wake_up(mutex, call_original<pthread_cond_clockwait>(
                                  "pthread_cond_clockwait", condition, mutex, clock, deadline));
}

int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*function)(void*),
                   void* argument) noexcept {
  // NOLINTNEXTLINE(bugprone-unhandled-exception-at-new)
  auto* const start = new ThreadStart{function, argument};
  return call_original<pthread_create>("pthread_create", thread, attributes, run_delayed_thread,
                                       start);
}
}
