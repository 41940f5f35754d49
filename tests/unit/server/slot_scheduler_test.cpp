#include "server/http/slot_scheduler.h"

#include <gmock/gmock.h>

#include <map>

namespace weir::server {
namespace {

using namespace std::chrono_literals;
using RequestId = SlotScheduler::RequestId;
using testing::ElementsAre;

class SlotSchedulerTest : public testing::Test {
 protected:
  static constexpr Clock::time_point kStart{};

  void set_limits(const AdmissionLimits& limits) { scheduler_.emplace(limits); }

  RequestId add(const std::string& identity, const SlotScheduler::Arrival& arrival = {}) {
    const SlotScheduler::Decision decision = scheduler_->add(++last_id_, identity, arrival);
    if (decision.refused_id) {
      refused_ids_.push_back(*decision.refused_id);
      scheduler_->remove(*decision.refused_id);
    }
    return last_id_;
  }

  // Ends `holder` and then each request that gets its slot. Returns those, in order.
  std::vector<RequestId> serve_queue(RequestId holder) {
    std::vector<RequestId> ids;
    scheduler_->remove(holder);
    while (const std::optional<RequestId> id = scheduler_->admit_next()) {
      ids.push_back(*id);
      scheduler_->remove(*id);
    }
    return ids;
  }

  std::optional<SlotScheduler> scheduler_{
      AdmissionLimits{.max_running_count = 1, .max_admitted_count = 4, .max_queued_count = 3}};
  RequestId last_id_ = 0;
  std::vector<RequestId> refused_ids_;
};

TEST_F(SlotSchedulerTest, ServesWholeRequestsInTheOrderOfTheirSyncs) {
  const RequestId holder = add("ci");
  const RequestId upload = add("ci", {.start_time = kStart, .is_received = false});
  const RequestId young = add("ci", {.start_time = kStart + 9s});
  const RequestId old = add("ci", {.start_time = kStart + 1s});
  std::vector<RequestId> listed_ids;
  scheduler_->visit_waiters([&](RequestId id) { listed_ids.push_back(id); });
  EXPECT_THAT(listed_ids, ElementsAre(old, young, upload));
  EXPECT_THAT(serve_queue(holder), ElementsAre(old, young, upload));
}

TEST_F(SlotSchedulerTest, ServesSmallTransfersFirstAndInTheOrderOfTheirSyncs) {
  const RequestId holder = add("ci");
  const RequestId large = add("ci", {.start_time = kStart});
  const RequestId young = add("ci", {.start_time = kStart + 2h, .is_small_transfer = true});
  const RequestId old = add("ci", {.start_time = kStart + 1h, .is_small_transfer = true});
  EXPECT_THAT(serve_queue(holder), ElementsAre(old, young, large));
}

TEST_F(SlotSchedulerTest, AFreeSlotGoesToTheIdentityThatHoldsTheFewest) {
  const RequestId holder = add("ci");
  add("ci");
  const RequestId developer = add("ada", {.start_time = kStart + 1h});
  scheduler_->set_running(holder, false);
  EXPECT_EQ(scheduler_->admit_next(), developer);
  EXPECT_EQ(scheduler_->admit_next(), std::nullopt);
}

TEST_F(SlotSchedulerTest, EndlessOlderSyncsDoNotStarveARequest) {
  RequestId holder = add("ci");
  const RequestId young = add("ci", {.start_time = kStart + 1h});
  uint64_t grant_count = 0;
  for (; holder != young && grant_count < 1000; ++grant_count) {
    add("ci");
    scheduler_->remove(holder);
    holder = scheduler_->admit_next().value();
  }
  EXPECT_EQ(grant_count, SlotScheduler::kAgingInterval);
}

TEST_F(SlotSchedulerTest, HalfOfAStormFinishesInAboutHalfOfItsTime) {
  constexpr int kSyncCount = 3000;
  constexpr int kRequestsPerSync = 30;
  std::map<RequestId, int> syncs;
  std::vector<int> remaining_counts(kSyncCount, kRequestsPerSync);
  const auto send_request = [&](int sync) {
    syncs[add("ci", {.start_time = kStart + sync * 1ms, .holds_thread = false})] = sync;
  };
  for (int sync = 0; sync < kSyncCount; ++sync) {
    send_request(sync);
  }
  std::vector<int> finish_times;
  std::optional<RequestId> holder = 1;
  for (int time = 1; holder; ++time) {
    const int sync = syncs.at(*holder);
    scheduler_->remove(*holder);
    holder = scheduler_->admit_next();
    if (--remaining_counts[sync] == 0) {
      finish_times.push_back(time);
    } else {
      send_request(sync);
      holder = holder.value_or(last_id_);
    }
  }
  EXPECT_THAT(refused_ids_, testing::IsEmpty());
  ASSERT_EQ(finish_times.size(), kSyncCount);
  EXPECT_LT(finish_times[kSyncCount / 2], 0.55 * finish_times.back());
}

TEST_F(SlotSchedulerTest, OneIdentityHoldsAtMostItsShareUnlessItsRequestsAreParked) {
  scheduler_->set_running_limit(100);
  const RequestId first = add("ci");
  add("ci");
  add("ci");
  const RequestId waiter = add("ci");
  const RequestId other = add("ada");
  EXPECT_EQ(scheduler_->get_queued_count(), 1);
  EXPECT_EQ(scheduler_->count_waiters_behind(first), 1);
  EXPECT_EQ(scheduler_->count_waiters_behind(other), 0);
  scheduler_->try_park(first);
  EXPECT_EQ(scheduler_->admit_next(), waiter);
  EXPECT_EQ(scheduler_->get_admitted_count(), 5);
}

TEST_F(SlotSchedulerTest, InAFullQueueTheIdentityWithTheMostWaitersGivesWay) {
  for (int index = 0; index < 4; ++index) {
    add("ci");
  }
  const RequestId newest = last_id_;
  const RequestId excess = add("ci");
  add("ada");
  EXPECT_THAT(refused_ids_, ElementsAre(excess, newest));
}

TEST_F(SlotSchedulerTest, AWaiterWithKeepalivesStaysAndTheQueueGrowsByAQuarter) {
  for (int index = 0; index < 4; ++index) {
    add("ci", {.has_keepalives = true});
  }
  add("ada");
  const RequestId excess = add("bob");
  EXPECT_THAT(refused_ids_, ElementsAre(excess));
}

TEST_F(SlotSchedulerTest, AnOldRequestDisplacesOnlyAYoungerOneWhoseClientRetries) {
  set_limits({.max_running_count = 1, .max_admitted_count = 2, .max_queued_count = 2});
  const RequestId holder = add("ci");
  const RequestId native = add("ci", {.start_time = kStart + 1min});
  const RequestId stock_git = add("ci", {.start_time = kStart + 2min, .can_retry = false});
  const RequestId old = add("ci", {.start_time = kStart, .has_stated_age = true});
  const RequestId excess = add("ci", {.start_time = kStart + 1s, .has_stated_age = true});
  EXPECT_THAT(refused_ids_, ElementsAre(native, excess));
  EXPECT_THAT(serve_queue(holder), ElementsAre(old, stock_git));
}

}  // namespace
}  // namespace weir::server
