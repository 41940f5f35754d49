#include "replication/model/members.h"

#include "replication/state/command.h"
#include "replication/state/state_machine.h"
#include "support/error_matchers.h"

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

TEST(Members, RefuseAVoterChangeWhoseSubmitterLacksThePreviousOne) {
  State state;
  put_format_level(state, kVoterChangeFormatLevel);
  InitializeMembership{{{.name = "a"}, {.name = "b"}, {.name = "c"}}}.apply(state);
  const auto submit = [&](Sequence base_sequence, const auto& command) {
    const RequestId id{base_sequence, state.get_position().sequence};
    apply_entry(state, encode_entry(0, split_request(id, encode_command(command))));
    find_outcome(state, id).value().get_result();
  };
  submit(0, RemoveMember{"a"});
  const CompleteMemberChange completion{"a", MemberPhase::leaving};

  EXPECT_THAT([&] { submit(0, completion); }, ThrowsError(ErrorCode::conflict, "same time"));
  EXPECT_NE(get_membership(state).find_member("a"), nullptr);
  submit(0, AddMember{{.name = "edge", .role = Role::edge, .url = "http://edge"}});
  submit(1, completion);
  EXPECT_EQ(get_membership(state).find_member("a"), nullptr);
  EXPECT_EQ(get_voter_changes(state).count, 2);
}

}  // namespace
}  // namespace weir::replication
