#include "util/request_batcher.h"

#include <gmock/gmock.h>

#include <future>
#include <latch>

#include "support/error_matchers.h"
#include "util/clock.h"

namespace weir {
namespace {

struct Message {
  size_t id = 0;

  bool operator==(const Message&) const = default;
};

using Messages = std::vector<Message>;
using Batcher = RequestBatcher<Message, Message>;

Messages echo_requests(const Messages& requests) {
  return requests;
}

TEST(RequestBatcher, ConcurrentCallersShareBatchesAndGetTheirOwnResponses) {
  constexpr size_t kCallerCount = 64;
  std::latch started_callers(kCallerCount);
  std::atomic<size_t> batch_count = 0;
  Batcher batcher(1);
  const auto send_batch = [&](const Messages& requests) {
    started_callers.wait();
    std::this_thread::sleep_for(Milliseconds(50));
    ++batch_count;
    return Messages(std::ranges::count(requests, Message{0}));
  };
  std::vector<std::future<size_t>> response_counts;
  response_counts.reserve(kCallerCount);
  for (size_t caller = 0; caller < kCallerCount; ++caller) {
    response_counts.push_back(std::async(std::launch::async, [&, caller] {
      started_callers.count_down();
      return batcher.send_requests(Messages{{caller % 8}}, {}, send_batch).size();
    }));
  }
  for (size_t caller = 0; caller < kCallerCount; ++caller) {
    EXPECT_EQ(response_counts[caller].get(), caller % 8 == 0 ? 1 : 0);
  }
  EXPECT_LT(batch_count, kCallerCount / 4);
}

TEST(RequestBatcher, AWaitingCallerTakesOverACancelledBatch) {
  std::promise<void> first_start;
  std::stop_source stop_source;
  Batcher batcher(1);
  const Messages requests = {{1}};
  auto cancelled = std::async(std::launch::async, [&] {
    batcher.send_requests(requests, stop_source.get_token(), [&](const Messages&) -> Messages {
      first_start.set_value();
      sleep_unless_stopped(stop_source.get_token(), std::chrono::minutes(1));
      throw Error(ErrorCode::unavailable, "cancelled");
    });
  });
  first_start.get_future().wait();
  auto waiting = std::async(std::launch::async,
                            [&] { return batcher.send_requests(requests, {}, echo_requests); });
  EXPECT_EQ(waiting.wait_for(Milliseconds(50)), std::future_status::timeout);
  stop_source.request_stop();
  EXPECT_EQ(waiting.get(), requests);
  EXPECT_THROW(cancelled.get(), Error);
}

TEST(RequestBatcher, AFailureIsNotRemembered) {
  Batcher batcher(1);
  const Messages requests = {{1}};
  const auto fail_batch = [](const Messages&) -> Messages {
    throw Error(ErrorCode::unavailable, "offline");
  };
  EXPECT_THAT([&] { batcher.send_requests(requests, {}, fail_batch); },
              ThrowsError(ErrorCode::unavailable, "offline"));
  EXPECT_EQ(batcher.send_requests(requests, {}, echo_requests), requests);
}

TEST(RequestBatcher, SendsARepeatedRequestOnceInBatchesOfLimitedSize) {
  Batcher batcher(1, /*max_batch_size=*/2);
  const Messages requests = {{1}, {2}, {1}, {3}};
  std::vector<Messages> batches;
  const auto send_batch = [&](const Messages& batch) { return batches.emplace_back(batch); };
  EXPECT_EQ(batcher.send_requests(requests, {}, send_batch), requests);
  EXPECT_THAT(batches, testing::UnorderedElementsAre(Messages{{1}, {2}}, Messages{{3}}));
}

}  // namespace
}  // namespace weir
