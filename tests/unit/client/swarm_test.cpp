#include <gmock/gmock.h>

#include "client/swarm/piece_directory.h"
#include "client/swarm/piece_scheduler.h"
#include "client/swarm/settings.h"
#include "util/bytes.h"

namespace weir::client {
namespace {

using testing::ElementsAre;
using namespace std::chrono_literals;

using Request = PieceScheduler::Request;

constexpr PieceScheduler::HostId kParent = 1;
constexpr PieceScheduler::HostId kOtherParent = 2;
constexpr PieceScheduler::HostId kAlternate = 3;

class PieceSchedulerTest : public testing::Test {
 protected:
  void add_pieces(size_t count, const std::vector<PieceScheduler::HostId>& sources,
                  uint32_t depth = 1) {
    for (size_t index = 0; index < count; ++index) {
      scheduler_.add_piece({.sources = sources, .depth = depth}, now_);
    }
  }

  std::vector<Request> plan_requests() { return scheduler_.plan_requests(runnable_count_, now_); }

  Request plan_one_request() {
    const std::vector<Request> requests = plan_requests();
    EXPECT_EQ(requests.size(), 1);
    return requests.at(0);
  }

  void deliver_pieces(const Request& request, size_t count) {
    for (size_t index = 0; index < count; ++index) {
      now_ += 10ms;
      EXPECT_TRUE(scheduler_.record_bytes(request.host.value(), kMebibyte, 10ms));
      scheduler_.record_delivery(request.pieces.at(index), now_);
    }
    scheduler_.finish_request(request, /*has_failed=*/false, now_);
  }

  // No host sends anything. Returns the time until a request goes to `host`, or to a node.
  Clock::duration measure_time_until_asked(std::optional<PieceScheduler::HostId> host) {
    for (const Clock::time_point start_time = now_; now_ < start_time + 1min;) {
      const std::vector<Request> requests = plan_requests();
      if (std::ranges::count(requests, host, &Request::host) > 0) {
        return now_ - start_time;
      }
      now_ += 100ms;
      std::ranges::for_each(requests, [&](const Request& request) { deliver_pieces(request, 0); });
    }
    return Clock::duration::max();
  }

  Clock::time_point now_ = Clock::time_point() + 1h;
  size_t runnable_count_ = 1;
  PieceScheduler scheduler_;
};

TEST_F(PieceSchedulerTest, AHostHasOneRequestInFlightForSeveralPieces) {
  add_pieces(10, {kParent, kAlternate});
  const Request request = plan_one_request();
  EXPECT_EQ(request.stall_timeout, 800ms);
  EXPECT_EQ(request.host, kParent);
  EXPECT_THAT(request.pieces, ElementsAre(0, 1, 2, 3, 4, 5, 6, 7));
  EXPECT_THAT(plan_requests(), testing::IsEmpty());
  deliver_pieces(request, 6);
  EXPECT_THAT(plan_one_request().pieces, ElementsAre(6, 7, 8, 9));
  EXPECT_THAT(scheduler_.list_connected_hosts(), ElementsAre(kParent));
}

TEST_F(PieceSchedulerTest, AnUrgentPiecePassesThePrefetchedOnes) {
  add_pieces(10, {kParent});
  const auto number = scheduler_.add_piece({.sources = {kParent}, .is_urgent = true}, now_);
  EXPECT_EQ(plan_one_request().pieces.front(), number);
}

TEST_F(PieceSchedulerTest, AFailedHostIsSkippedForAWhile) {
  add_pieces(1, {kParent, kAlternate});
  scheduler_.finish_request(plan_one_request(), /*has_failed=*/true, now_);
  const Request second = plan_one_request();
  EXPECT_EQ(second.host, kAlternate);
  scheduler_.finish_request(second, /*has_failed=*/true, now_);
  const Request third = plan_one_request();
  EXPECT_EQ(third.host, std::nullopt);
  scheduler_.finish_request(third, /*has_failed=*/false, now_);
  now_ += 1min;
  add_pieces(1, {kParent, kAlternate});
  EXPECT_EQ(plan_one_request().host, kParent);
}

TEST_F(PieceSchedulerTest, AHostThatLacksAPieceIsStillAskedForOthers) {
  add_pieces(2, {kParent});
  const Request request = plan_one_request();
  scheduler_.record_absence(kParent, 0);
  deliver_pieces(request, 0);
  const std::vector<Request> requests = plan_requests();
  EXPECT_THAT(requests, ElementsAre(testing::Field(&Request::host, std::nullopt),
                                    testing::Field(&Request::pieces, ElementsAre(1))));
}

TEST_F(PieceSchedulerTest, ALaggingParentsPiecesGoToAConnectedHost) {
  add_pieces(2, {kParent, kAlternate, kOtherParent});
  add_pieces(20, {kOtherParent});
  const std::vector<Request> requests = plan_requests();
  ASSERT_EQ(requests.size(), 2);
  deliver_pieces(requests[1], 8);
  deliver_pieces(requests[0], 0);
  const Request request = plan_one_request();
  EXPECT_EQ(request.host, kOtherParent);
  EXPECT_THAT(request.pieces, testing::IsSupersetOf({0, 1}));
}

TEST_F(PieceSchedulerTest, ACrawlingHostFailsUnlessAllHostsCrawl) {
  add_pieces(1, {kParent, kOtherParent, kAlternate});
  for (int index = 0; index < 2; ++index) {
    const Request request = plan_one_request();
    EXPECT_TRUE(scheduler_.record_bytes(request.host.value(), kKibibyte, 100ms));
    EXPECT_FALSE(scheduler_.record_bytes(request.host.value(), kKibibyte, 1s));
    scheduler_.finish_request(request, /*has_failed=*/true, now_);
  }
  EXPECT_TRUE(scheduler_.record_bytes(plan_one_request().host.value(), kKibibyte, 1s));
}

TEST_F(PieceSchedulerTest, AnAlternateIsAskedWhenNothingArrives) {
  add_pieces(1, {kParent, kAlternate});
  EXPECT_EQ(measure_time_until_asked(kAlternate), 1200ms);
}

TEST_F(PieceSchedulerTest, TheTimeUntilANodeIsAskedGrowsWithTheDepthUpToABound) {
  for (const auto& [depth, expected_time] :
       {std::pair(1U, 11300ms), std::pair(2U, 12600ms), std::pair(UINT32_MAX, 30100ms)}) {
    scheduler_ = {};
    add_pieces(1, {kParent, kAlternate}, depth);
    EXPECT_EQ(measure_time_until_asked(std::nullopt), expected_time);
  }
}

TEST_F(PieceSchedulerTest, APieceThatIsWithheldWhileOthersArriveComesFromANode) {
  add_pieces(1, {kParent});
  const Clock::time_point start_time = now_;
  while (now_ < start_time + 1min) {
    add_pieces(1, {kParent});
    const Request request = plan_requests().at(0);
    if (!request.host) {
      break;
    }
    now_ += 1s;
    scheduler_.record_delivery(request.pieces.back(), now_);
    scheduler_.finish_request(request, /*has_failed=*/false, now_);
  }
  EXPECT_EQ(now_ - start_time, 34s);
}

TEST_F(PieceSchedulerTest, TimeoutsGrowOnAnOverloadedHost) {
  add_pieces(1, {kParent});
  runnable_count_ = 8;
  const Request request = plan_one_request();
  EXPECT_EQ(request.stall_timeout, 3 * (200ms + 3 * 600ms));
  deliver_pieces(request, 0);
  EXPECT_EQ(measure_time_until_asked(std::nullopt), 22600ms);
}

TEST(PieceLocksTest, APieceIsDownloadingWhileItIsLockedAndTheHeartbeatIsRecent) {
  const TemporaryDirectory store;
  const Path path = store.get_path() / "pieces";
  create_directory(path);
  const PieceLocks observer(path);
  const PieceLocks holder(path);
  ASSERT_TRUE(holder.try_lock_piece("store", "piece"));
  EXPECT_FALSE(observer.try_lock_piece("store", "piece"));
  last_write_time(path, std::chrono::file_clock::now() - 1min);
  EXPECT_FALSE(observer.is_piece_downloading("store", "piece"));
  last_write_time(path, std::chrono::file_clock::now() + 1h);
  EXPECT_TRUE(observer.is_piece_downloading("store", "piece"));
  EXPECT_FALSE(observer.is_piece_downloading("other store", "piece"));
  holder.unlock_piece("store", "piece");
  EXPECT_FALSE(observer.is_piece_downloading("store", "piece"));
}

TEST(SiteTest, MatchesByPrefix) {
  const Site site{
      .networks = {net::IpNetwork::parse("10.128.0.0/9"), net::IpNetwork::parse("fd00::/8")}};
  for (const char* address : {"10.128.0.1", "10.255.255.255", "fd12::1"}) {
    EXPECT_TRUE(site.contains(address)) << address;
  }
  for (const char* address : {"10.127.255.255", "fe80::1", "::ffff:10.128.0.1", "host", ""}) {
    EXPECT_FALSE(site.contains(address)) << address;
  }
}

}  // namespace
}  // namespace weir::client
