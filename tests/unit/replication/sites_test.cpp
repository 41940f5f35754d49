#include "replication/model/sites.h"

#include <gmock/gmock.h>

namespace weir::replication {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

class Sites : public testing::Test {
 protected:
  Sites() { change_site(proto::SiteChange::ADD, "farm", {"10.1.0.0/16", "FD00:0001::/32"}, true); }

  // Like the state machine, it undoes the writes of a command that throws.
  proto::Site change_site(proto::SiteChange::Kind kind, const std::string& name,
                          const std::vector<std::string>& networks = {},
                          std::optional<bool> allows_peers = std::nullopt) {
    ChangeSite command;
    command.change.set_kind(kind);
    command.change.set_name(name);
    command.change.mutable_networks()->Add(networks.begin(), networks.end());
    if (allows_peers) {
      command.change.set_allows_peers(*allows_peers);
    }
    State next_state = state;
    proto::Site site = command.apply(next_state);
    state = next_state;
    return site;
  }

  std::string find_site_name(std::string_view address) const {
    const SiteIndex index(list_sites(state));
    const proto::Site* site = index.find_site(net::IpAddress::try_parse(address).value());
    return site != nullptr ? site->name() : "";
  }

  State state;
};

TEST_F(Sites, AreFoundByAddress) {
  change_site(proto::SiteChange::ADD, "office", {"10.2.0.0/24", "10.0.0.7/32"});
  EXPECT_EQ(find_site_name("10.1.0.0"), "farm");
  EXPECT_EQ(find_site_name("10.1.255.255"), "farm");
  EXPECT_EQ(find_site_name("fd00:1::9"), "farm");
  EXPECT_EQ(find_site_name("10.2.0.1"), "office");
  EXPECT_EQ(find_site_name("10.0.0.7"), "office");
  for (const char* address : {"10.0.0.6", "10.0.0.8", "10.2.1.0", "::1", "fe00::"}) {
    EXPECT_EQ(find_site_name(address), "") << address;
  }
}

TEST_F(Sites, RefuseOverlapsAndNameBothNetworks) {
  for (const std::string network : {"10.1.0.0/16", "10.1.7.0/24", "10.0.0.0/8", "10.1.0.0/17"}) {
    EXPECT_THAT([&] { change_site(proto::SiteChange::ADD, "annex", {network}); },
                ThrowsMessage<Error>(
                    HasSubstr(network + " of site annex overlaps 10.1.0.0/16 of site farm")));
  }
  EXPECT_THROW(change_site(proto::SiteChange::ADD, "annex", {"10.3.0.0/16", "10.3.1.0/24"}), Error);
}

TEST_F(Sites, KeepWhatAChangeDoesNotName) {
  const uint64_t first_version = get_site_version(state);
  EXPECT_THAT(change_site(proto::SiteChange::SET, "farm", {}, true).networks(),
              ElementsAre("10.1.0.0/16", "fd00:1::/32"));
  EXPECT_TRUE(change_site(proto::SiteChange::SET, "farm", {"10.0.0.0/8"}).allows_peers());
  EXPECT_EQ(find_site_name("fd00:1::9"), "");
  EXPECT_FALSE(change_site(proto::SiteChange::SET, "farm", {}, false).allows_peers());
  change_site(proto::SiteChange::REMOVE, "farm");
  EXPECT_EQ(find_site_name("10.1.0.1"), "");
  EXPECT_NE(get_site_version(state), first_version);
}

TEST_F(Sites, RefuseBadNamesAndMissingParts) {
  for (const std::string& name : std::vector<std::string>{
           "", "a b", "-a", "a\n", "farm", std::string(kMaxSiteNameBytes + 1, 'a')}) {
    EXPECT_THROW(change_site(proto::SiteChange::ADD, name, {"10.9.0.0/16"}), Error) << name;
  }
  EXPECT_THROW(change_site(proto::SiteChange::ADD, "annex"), Error);
  EXPECT_THROW(change_site(proto::SiteChange::SET, "annex", {"10.9.0.0/16"}), Error);
  EXPECT_THROW(change_site(proto::SiteChange::REMOVE, "annex"), Error);
}

TEST_F(Sites, HaveALimitOnTheirNetworks) {
  std::vector<std::string> networks;
  while (networks.size() < kMaxSiteNetworkCount - 2) {
    networks.push_back(fmt::format("fd02:{:x}::/32", networks.size()));
  }
  change_site(proto::SiteChange::ADD, "annex", networks);
  EXPECT_THAT([&] { change_site(proto::SiteChange::ADD, "office", {"10.9.0.0/16"}); },
              ThrowsMessage<Error>(HasSubstr("limit of 4096 networks")));
}

}  // namespace
}  // namespace weir::replication
