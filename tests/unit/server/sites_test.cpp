#include <fmt/format.h>
#include <gmock/gmock.h>

#include "server/sites/client_address.h"
#include "server/sites/saturation_log.h"
#include "server/sites/storm_detector.h"

namespace weir::server {
namespace {

using namespace std::chrono_literals;

net::IpAddress parse_address(std::string_view text) {
  return net::IpAddress::try_parse(text).value();
}

std::string find_address_text(std::string_view peer, std::string_view forwarded_for) {
  const std::array proxies = {net::IpNetwork::parse("10.9.0.0/24")};
  const auto address = find_client_address(parse_address(peer), forwarded_for, proxies);
  return address ? address->to_string() : "none";
}

TEST(ClientAddress, ComesFromTheHeaderOnlyThroughTrustedProxies) {
  EXPECT_EQ(find_address_text("192.0.2.1", "10.1.0.5"), "192.0.2.1");
  EXPECT_EQ(find_address_text("10.9.0.1", "10.1.0.5"), "10.1.0.5");
  EXPECT_EQ(find_address_text("10.9.0.1", "10.1.0.5, 192.0.2.1"), "192.0.2.1");
  EXPECT_EQ(find_address_text("10.9.0.1", "192.0.2.1,10.1.0.5 , 10.9.0.2"), "10.1.0.5");
  EXPECT_EQ(find_address_text("10.9.0.1", ""), "10.9.0.1");
  EXPECT_EQ(find_address_text("10.9.0.1", "10.1.0.5, unknown"), "none");
}

TEST(StormDetector, IgnoresSteadySyncsAndEndsAfterABurst) {
  StormDetector detector;
  Clock::time_point now;
  for (int index = 0; index < 100; ++index) {
    detector.record_sync_start(now += 200ms);
    ASSERT_FALSE(detector.is_in_storm(now));
  }
  now += 1min;
  for (size_t index = 0; index < StormDetector::kMinStartCount; ++index) {
    EXPECT_FALSE(detector.is_in_storm(now));
    detector.record_sync_start(now += 10ms);
  }
  EXPECT_TRUE(detector.is_in_storm(now + StormDetector::kStormDuration - 1ms));
  EXPECT_FALSE(detector.is_in_storm(now + StormDetector::kStormDuration));
}

class Saturations : public testing::Test {
 protected:
  void record_bytes(std::string_view address, uint64_t byte_count) {
    log.record_request(parse_address(address), now)->Increment(static_cast<double>(byte_count));
  }

  std::vector<std::string> list_networks() const {
    std::vector<std::string> networks;
    for (const Saturation& saturation : log.list_saturations(now)) {
      networks.push_back(saturation.network.to_string());
    }
    return networks;
  }

  SaturationLog log;
  Clock::time_point now;
};

TEST_F(Saturations, NameTheNetworkThatGotTheBytesForADay) {
  record_bytes("10.1.4.7", SaturationLog::kMinSentBytes);
  record_bytes("10.2.0.1", 100);
  EXPECT_THAT(list_networks(), testing::IsEmpty());
  now += SaturationLog::kMinDuration;
  record_bytes("10.1.7.1", 100);
  record_bytes("10.2.0.1", 100);
  EXPECT_THAT(list_networks(), testing::ElementsAre("10.1.4.0/22"));
  now += 1h;
  record_bytes("10.1.200.1", 100);
  EXPECT_THAT(list_networks(), testing::ElementsAre("10.1.4.0/22"));
  now += SaturationLog::kMaxAge - 1h;
  EXPECT_THAT(list_networks(), testing::IsEmpty());
}

TEST_F(Saturations, KeepABoundedNumberOfNetworks) {
  for (size_t index = 0; index < SaturationLog::kMaxNetworkCount; ++index) {
    record_bytes(fmt::format("fd00:{:x}::1", index), 1);
  }
  EXPECT_EQ(log.record_request(parse_address("10.1.0.1"), now), nullptr);
  EXPECT_NE(log.record_request(parse_address("10.1.0.1"), now + SaturationLog::kMaxGap), nullptr);
}

}  // namespace
}  // namespace weir::server
