// Lets a request to a mount stop waiting for the network once its caller has been killed.
//
// The download itself goes on, on a thread of its own: other requests, the prefetcher and other
// processes may be waiting for the same bytes, and it changes nothing but caches. So a cancelled
// request fails exactly where a failed download would, and has no effect afterwards.

#pragma once

#include <absl/functional/function_ref.h>
#include <sys/types.h>

#include <future>
#include <system_error>
#include <thread>

namespace weir::client {

class RequestCancelled : public std::system_error {
 public:
  RequestCancelled() : std::system_error(EINTR, std::generic_category()) {}
};

// While it exists, run_cancellably() on the constructing thread polls `is_cancelled`, which must
// outlive it. Scopes do not nest.
class CancellationScope {
 public:
  explicit CancellationScope(absl::FunctionRef<bool()> is_cancelled, pid_t caller_id = 0);
  CancellationScope(CancellationScope&&) = delete;
  ~CancellationScope();

  // Returns the scope of the current thread, or null.
  static const CancellationScope* find_current();
  // Throws RequestCancelled.
  void check_not_cancelled() const;
  // The thread that waits for the request, or 0 if it is unknown.
  pid_t get_caller_id() const { return caller_id_; }

 private:
  const absl::FunctionRef<bool()> is_cancelled_;
  const pid_t caller_id_;
};

// Returns the result of `download()`, or throws RequestCancelled without waiting for it. So
// `download` must own its arguments, and refer only to objects that live until the process exits.
// Outside a CancellationScope this is a plain call.
template <typename Download>
auto run_cancellably(Download download) {
  constexpr std::chrono::milliseconds kPollInterval{50};
  const CancellationScope* scope = CancellationScope::find_current();
  if (scope == nullptr) {
    return download();
  }
  std::packaged_task<decltype(download())()> task(std::move(download));
  auto result = task.get_future();
  std::thread(std::move(task)).detach();
  while (result.wait_for(kPollInterval) == std::future_status::timeout) {
    scope->check_not_cancelled();
  }
  return result.get();
}

}  // namespace weir::client
