#include "replication/model/members.h"

#include "replication/test_values.h"

namespace weir::replication {
namespace {

TEST(MemberRemoval, IsCancelledByAnAdditionFromFormatLevel4) {
  const Member first{.name = "a", .url = "http://a:1", .etcd_peer_url = "http://a:2"};
  const Member second{.name = "b", .url = "http://b:1", .etcd_peer_url = "http://b:2"};
  State state;
  InitializeMembership{{first, second}}.apply(state);
  RemoveMember{"b"}.apply(state);
  put_format_level(state, 3);
  EXPECT_THAT([&] { AddMember{second}.apply(state); }, ThrowsError(ErrorCode::conflict, "leaving"));

  put_format_level(state, 4);
  AddMember{second}.apply(state);
  CompleteMemberChange{"b", MemberPhase::leaving}.apply(state);
  CompleteMemberChange{"b", MemberPhase::joining}.apply(state);

  EXPECT_THAT(get_membership(state).list_active_voters(), testing::ElementsAre(first, second));
}

}  // namespace
}  // namespace weir::replication
