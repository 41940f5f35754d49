#include "server/sites/site_map.h"

#include <gmock/gmock.h>

namespace weir::server {
namespace {

using replication::Member;
using replication::Role;

proto::Site make_site(const std::string& name, const std::string& network) {
  proto::Site site;
  site.set_name(name);
  site.add_networks(network);
  return site;
}

class SiteMapTest : public testing::Test {
 protected:
  Member add_node(const std::string& name, Role role, std::string_view address) {
    if (const auto parsed = net::IpAddress::try_parse(address)) {
      addresses[name] = {*parsed};
    }
    return members.emplace_back(Member{.name = name, .role = role, .url = name});
  }

  SiteMap make_map(const Member& self) const { return {sites, self, members, addresses}; }

  std::vector<proto::Site> sites = {make_site("office", "10.1.0.0/16"),
                                    make_site("main", "10.2.0.0/16")};
  SiteMap::Addresses addresses;
  std::vector<Member> members;
  const Member voter = add_node("voter", Role::voter, "10.2.0.1");
  const Member main_edge = add_node("main-edge", Role::edge, "10.2.0.2");
  const Member office_edge = add_node("office-edge", Role::edge, "10.1.0.1");
  const Member other_edge = add_node("other-edge", Role::edge, "10.3.0.1");
  const Member unresolved_edge = add_node("unresolved-edge", Role::edge, "");
};

TEST_F(SiteMapTest, ANodeIsRemoteInASiteWithoutAVoter) {
  EXPECT_TRUE(make_map(office_edge).is_remote());
  EXPECT_FALSE(make_map(main_edge).is_remote());
  EXPECT_FALSE(make_map(other_edge).is_remote());
}

TEST_F(SiteMapTest, NodesInNoSiteShareOnlyWithEachOther) {
  const Member neighbour = add_node("neighbour", Role::edge, "10.4.0.1");
  const SiteMap map = make_map(other_edge);
  EXPECT_TRUE(map.is_in_own_site(neighbour));
  EXPECT_FALSE(map.is_in_own_site(office_edge));
  EXPECT_FALSE(map.is_in_own_site(unresolved_edge));
  sites.clear();
  EXPECT_TRUE(make_map(other_edge).is_in_own_site(unresolved_edge));
}

TEST_F(SiteMapTest, ASiteWithEveryNodePrefersNone) {
  EXPECT_THAT(make_map(voter).list_preferred_urls("main"),
              testing::ElementsAre("voter", "main-edge"));
  members.resize(2);
  EXPECT_THAT(make_map(voter).list_preferred_urls("main"), testing::IsEmpty());
}

}  // namespace
}  // namespace weir::server
