// A request that was refused as overloaded keeps its age.

#include <future>

#include "server/http/admission_queue.h"
#include "support/error_matchers.h"

namespace weir::server {
namespace {

using namespace std::chrono_literals;

class RefusedRequests : public testing::Test {
 protected:
  // Returns once `requester` is in the queue. The result is whether it was admitted.
  std::future<bool> enqueue(const Requester& requester, Deadline deadline) {
    auto result = std::async(std::launch::async, [this, &requester, deadline] {
      try {
        queue_.release(queue_.acquire(requester, {deadline}));
        return true;
      } catch (const Error&) {
        return false;
      }
    });
    while (queue_.get_statistics().queued_count == 0) {
      std::this_thread::yield();
    }
    return result;
  }

  const Requester young_{.identity = "ci"};
  const Requester refused_{
      .identity = "ci", .start_time = Clock::now() - 1min, .was_refused = true};
  AdmissionQueue queue_{"bulk",
                        {.max_running_count = 1, .max_admitted_count = 2, .max_queued_count = 1}};
};

TEST_F(RefusedRequests, DisplaceAYoungerRequestFromAFullQueue) {
  const AdmissionQueue::Slot slot = queue_.acquire(young_, {});
  std::future<bool> displaced = enqueue(young_, get_deadline_after(1min));
  std::future<bool> repeated = enqueue(refused_, get_deadline_after(2min));
  EXPECT_FALSE(displaced.get());
  queue_.release(slot);
  EXPECT_TRUE(repeated.get());
}

TEST_F(RefusedRequests, DoNotDisplaceAClientThatCannotRetry) {
  const AdmissionQueue::Slot slot = queue_.acquire(young_, {});
  std::future<bool> stock_git = enqueue(young_, Deadline::max());
  EXPECT_THAT([&] { queue_.acquire(refused_, {}); }, ThrowsError(ErrorCode::overloaded));
  queue_.release(slot);
  EXPECT_TRUE(stock_git.get());
}

}  // namespace
}  // namespace weir::server
