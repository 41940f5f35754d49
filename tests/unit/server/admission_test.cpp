#include "server/http/admission.h"

#include <future>

#include "support/data_limit.h"
#include "support/error_matchers.h"

namespace weir::server {
namespace {

class AdmissionTest : public testing::Test {
 protected:
  static constexpr AdmissionLimits kLimits = {
      .max_running_count = 1, .max_admitted_count = 2, .max_queued_count = 2};

  // Runs `work` under a bulk ticket on another thread, once that thread is in the queue.
  std::future<void> enqueue(const std::function<void()>& work) {
    const size_t queued_count = get_queued_count();
    auto result = std::async(std::launch::async, [this, work] {
      const auto ticket = admission_.admit(CostClass::bulk, {.deadline = Deadline::max()});
      work();
    });
    while (get_queued_count() == queued_count) {
      std::this_thread::yield();
    }
    return result;
  }

  void admit_without_waiting(CostClass cost_class) {
    const auto ticket = admission_.admit(cost_class, {.deadline = Clock::now()});
  }

  size_t get_queued_count() const {
    return admission_.get_statistics(CostClass::bulk).queued_count;
  }

  AdmissionController admission_{{{kLimits, kLimits, kLimits, kLimits}}};
};

TEST_F(AdmissionTest, QueuesInOrderAndRefusesWhenTheQueueIsFull) {
  std::vector<int> order;
  std::future<void> first;
  std::future<void> second;
  {
    const auto ticket = admission_.admit(CostClass::bulk);
    first = enqueue([&] { order.push_back(1); });
    second = enqueue([&] { order.push_back(2); });
    EXPECT_THAT([&] { std::ignore = admission_.admit(CostClass::bulk, {Deadline::max()}); },
                ThrowsError(ErrorCode::overloaded, "2 are queued"));
    EXPECT_NO_THROW(admit_without_waiting(CostClass::small));
  }
  first.get();
  second.get();
  EXPECT_THAT(order, testing::ElementsAre(1, 2));
}

TEST_F(AdmissionTest, BlockedRequestGivesUpItsRunningSlot) {
  const auto ticket = admission_.admit(CostClass::bulk);
  EXPECT_THAT([&] { admit_without_waiting(CostClass::bulk); }, ThrowsError(ErrorCode::overloaded));
  std::future<void> queued = enqueue([] {});
  const BlockingScope blocking;
  queued.get();
  EXPECT_EQ(admission_.get_statistics(CostClass::bulk).running_count, 0);
}

TEST_F(AdmissionTest, FailedKeepaliveLeavesTheQueue) {
  const auto ticket = admission_.admit(CostClass::bulk);
  const QueuePolicy policy{Deadline::max(), [] { throw Error(ErrorCode::unavailable, "gone"); }};
  EXPECT_THAT([&] { std::ignore = admission_.admit(CostClass::bulk, policy); },
              ThrowsError(ErrorCode::unavailable));
  EXPECT_EQ(get_queued_count(), 0);
}

TEST_F(AdmissionTest, TheDefaultSlotsFitTheMemoryLimit) {
  if (kIsSanitized) {
    GTEST_SKIP() << "a sanitizer's shadow memory counts as data";
  }
  const ScopedDataLimit limit(kGibibyte);
  const AdmissionOptions options = AdmissionOptions::make_default(32);
  const auto get_slot_count = [&](CostClass cost_class) {
    return options.limits[static_cast<size_t>(cost_class)].max_admitted_count;
  };
  EXPECT_LE(get_slot_count(CostClass::bulk) * 16 * kMebibyte, read_memory_limit_bytes() / 4);
  EXPECT_LE(get_slot_count(CostClass::small) * get_max_small_pack_bytes(),
            read_memory_limit_bytes() / 4);
}

TEST_F(AdmissionTest, NewTransfersAreRefusedWhileAnAdmittedOneWaitsForMemory) {
  if (kIsSanitized) {
    GTEST_SKIP() << "a sanitizer's allocator aborts instead of failing";
  }
  record_allocation_failures();
  std::optional<ScopedDataLimit> limit(std::in_place, 128 * kMebibyte);
  std::future<void> transfer = std::async(std::launch::async, [this] {
    const auto ticket = admission_.admit(CostClass::bulk);
    ::operator delete(::operator new(kGibibyte));
  });
  bool is_refused = false;
  while (!is_refused && transfer.wait_for(Milliseconds(1)) == std::future_status::timeout) {
    try {
      admit_without_waiting(CostClass::push);
    } catch (const Error& error) {
      is_refused = error.get_code() == ErrorCode::overloaded;
    }
  }
  limit.reset();
  EXPECT_TRUE(is_refused);
  EXPECT_NO_THROW(transfer.get());
  EXPECT_EQ(admission_.get_statistics(CostClass::push).admitted_count, 0);
  while (is_committed_work_waiting()) {
    std::this_thread::yield();
  }
  EXPECT_NO_THROW(admit_without_waiting(CostClass::push));
  std::set_new_handler(nullptr);
}

TEST_F(AdmissionTest, AQueuedPushIsRefusedAfterALongWaitForMemory) {
  if (kIsSanitized) {
    GTEST_SKIP() << "a sanitizer's allocator aborts instead of failing";
  }
  AdmissionLimits limits = kLimits;
  limits.max_memory_wait = Milliseconds(1);
  AdmissionController admission({{limits, limits, limits, limits}});
  record_allocation_failures();
  // Holds the only slot, so that the next push stays queued if it polls between two failures.
  const auto ticket = admission.admit(CostClass::push);
  std::optional<ScopedDataLimit> limit(std::in_place, 128 * kMebibyte);
  std::future<void> transfer = std::async(std::launch::async, [] {
    const CommittedWorkScope scope;
    ::operator delete(::operator new(kGibibyte));
  });
  const QueuePolicy policy{get_deadline_after(std::chrono::seconds(25))};
  EXPECT_THAT([&] { std::ignore = admission.admit(CostClass::push, policy); },
              ThrowsError(ErrorCode::overloaded, "out of memory"));
  limit.reset();
  transfer.get();
  while (is_committed_work_waiting()) {
    std::this_thread::yield();
  }
  std::set_new_handler(nullptr);
}

}  // namespace
}  // namespace weir::server
