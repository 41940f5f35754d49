#include "net/ip_network.h"

#include <gmock/gmock.h>

#include "util/error.h"

namespace weir::net {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

IpAddress parse_address(std::string_view text) {
  return IpAddress::try_parse(text).value();
}

TEST(IpNetwork, ContainsTheAddressesOfItsPrefixAndFamily) {
  const IpNetwork network = IpNetwork::parse("10.1.16.0/20");
  EXPECT_TRUE(network.contains(parse_address("10.1.16.0")));
  EXPECT_TRUE(network.contains(parse_address("10.1.31.255")));
  EXPECT_TRUE(network.contains(parse_address("::ffff:10.1.20.1")));
  EXPECT_FALSE(network.contains(parse_address("10.1.15.255")));
  EXPECT_FALSE(network.contains(parse_address("10.1.32.0")));
  EXPECT_FALSE(network.contains(parse_address("a01:1000::")));
  EXPECT_FALSE(IpNetwork::parse("::/0").contains(parse_address("10.1.16.0")));
  EXPECT_TRUE(IpNetwork::parse("fd00:1::/32").contains(parse_address("FD00:1:2::3")));
}

TEST(IpNetwork, RefusesMalformedTextByName) {
  for (const char* text : {"", "/", "16", "10.1.0.0", "10.1.0.0/", "10.1.0.0/33", "10.1/16",
                           "10.1.0.0/-1", "farm/16", "::/129", "10.1.0.0/16/1"}) {
    EXPECT_THAT([&] { IpNetwork::parse(text); }, ThrowsMessage<Error>(HasSubstr(text)));
  }
  EXPECT_THAT([] { IpNetwork::parse("10.1.2.3/16"); },
              ThrowsMessage<Error>(HasSubstr("expected 10.1.0.0/16")));
  EXPECT_EQ(IpNetwork::try_parse("10.1.2.3/16"), IpNetwork::parse("10.1.0.0/16"));
}

TEST(IpNetwork, OverlapsOnlyNestedNetworks) {
  const IpNetwork network = IpNetwork::parse("10.1.0.0/16");
  EXPECT_TRUE(network.overlaps(IpNetwork::parse("10.1.200.0/24")));
  EXPECT_TRUE(network.overlaps(IpNetwork::parse("10.0.0.0/8")));
  EXPECT_FALSE(network.overlaps(IpNetwork::parse("10.0.0.0/16")));
}

TEST(IpNetwork, ExtendsToTheCommonPrefix) {
  const IpNetwork network(parse_address("10.1.4.7"), 32);
  EXPECT_EQ(network.extend_to(parse_address("10.1.4.7")).to_string(), "10.1.4.7/32");
  EXPECT_EQ(network.extend_to(parse_address("10.1.7.1")).to_string(), "10.1.4.0/22");
}

}  // namespace
}  // namespace weir::net
