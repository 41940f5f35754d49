#include "client/transport/site_report.h"

#include <gtest/gtest.h>

#include "wire/site.h"

namespace weir::client {
namespace {

TEST(SiteObserverTest, KeepsAdviceUntilItExpiresOrTheSiteChanges) {
  const net::Headers plain = {{wire::kSiteHeader, "farm"}};
  const net::Headers advice = {{wire::kSiteHeader, "farm"}, {wire::kUsePeersHeader, "10.1.0.5"}};
  SiteObserver observer;
  const Clock::time_point start_time;
  const auto find_address = [&](Clock::time_point now) {
    return observer.find_report(now).value().peer_address;
  };
  EXPECT_FALSE(observer.find_report(start_time));

  observer.record_response(advice, start_time);
  observer.record_response(plain, start_time);
  EXPECT_EQ(find_address(start_time), "10.1.0.5");
  EXPECT_EQ(find_address(start_time + SiteObserver::kAdviceDuration), std::nullopt);

  observer.record_response({}, start_time);
  EXPECT_EQ(find_address(start_time), std::nullopt);
  EXPECT_EQ(observer.find_report(start_time).value().name, "");
}

}  // namespace
}  // namespace weir::client
