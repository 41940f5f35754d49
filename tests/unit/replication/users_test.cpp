#include "replication/model/users.h"

#include "replication/model/groups.h"
#include "support/error_matchers.h"

namespace weir::replication {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class UserModel : public testing::Test {
 protected:
  UserModel() {
    for (const std::string name : {"art", "audio"}) {
      ChangeGroup creation;
      creation.change.set_name(name);
      creation.change.set_creates_group(true);
      creation.change.add_added_members("oidc:" + name);
      creation.apply(state);
    }
  }

  SignIn make_sign_in(const std::string& subject, const std::string& identity,
                      uint64_t issue_time = 100, const std::string& group = "art") {
    SignIn command;
    command.record.set_issuer("https://id.example.com");
    command.record.set_subject(subject);
    command.record.set_proposed_identity(identity);
    command.record.add_provider_groups(group);
    command.record.set_issue_unix_time(issue_time);
    command.record.set_expiry_unix_time(issue_time + 3600);
    command.record.set_token_id(fmt::format("t{}", ++sign_in_count));
    return command;
  }

  // As the state machine does, it undoes the writes of a command that throws.
  std::string apply_sign_in(const SignIn& command) {
    State copy = state;
    std::string identity = command.apply(copy);
    state = std::move(copy);
    return identity;
  }

  auto bind_sign_in(const SignIn& command) {
    return [this, command] { apply_sign_in(command); };
  }

  uint64_t change_user(proto::UserChange::Action action, uint64_t unix_time = 0) {
    ChangeUser command;
    command.change.set_identity("ada");
    command.change.set_action(action);
    command.change.set_unix_time(unix_time);
    return command.apply(state);
  }

  State state;
  int sign_in_count = 0;
};

TEST_F(UserModel, KeepsOneIdentityForEachAccountAndOneAccountForEachIdentity) {
  EXPECT_EQ(apply_sign_in(make_sign_in("1", "ada")), "ada");
  EXPECT_EQ(apply_sign_in(make_sign_in("1", "renamed")), "ada");
  EXPECT_THAT(bind_sign_in(make_sign_in("2", "ada")), ThrowsError(ErrorCode::permission_denied));
  SignIn other_issuer = make_sign_in("1", "ada");
  other_issuer.record.set_issuer("https://other.example.com");
  EXPECT_THAT(bind_sign_in(other_issuer), ThrowsError(ErrorCode::permission_denied));

  EXPECT_EQ(change_user(proto::UserChange::UNLINK), 2);
  EXPECT_EQ(apply_sign_in(make_sign_in("2", "ada")), "ada");
  EXPECT_EQ(apply_sign_in(make_sign_in("1", "renamed")), "renamed");
}

TEST_F(UserModel, KeepsUsersAndWorkloadsApart) {
  apply_sign_in(make_sign_in("1", "ada"));
  SignIn workload = make_sign_in("1", "ada");
  workload.record.set_is_workload(true);
  EXPECT_THAT(bind_sign_in(workload), ThrowsError(ErrorCode::permission_denied));
  workload.record.set_proposed_identity("ci");
  EXPECT_EQ(apply_sign_in(workload), "ci");
  EXPECT_THAT(bind_sign_in(make_sign_in("2", "ci")), ThrowsError(ErrorCode::permission_denied));
}

TEST_F(UserModel, RefusesAnIdentityThatNamesAGroup) {
  EXPECT_THAT(bind_sign_in(make_sign_in("1", "oidc:audio")), ThrowsError(ErrorCode::invalid_input));
  EXPECT_THAT(bind_sign_in(make_sign_in("1", "@audio")), ThrowsError(ErrorCode::invalid_input));
}

TEST_F(UserModel, TakesTheGroupsOfTheNewestProviderTokenWhileASignInTokenExists) {
  apply_sign_in(make_sign_in("1", "ada", 200, "audio"));
  apply_sign_in(make_sign_in("1", "ada", 100, "art"));
  EXPECT_THAT(list_groups_of_token(state, find_token(state, "t2").value()), ElementsAre("audio"));
  EXPECT_THAT(list_groups_of_token(state, {.identity = "ada"}), IsEmpty());

  PurgeTokens purge;
  for (const char* id : {"t1", "t2", "unknown"}) {
    purge.tokens.add_ids(id);
  }
  purge.apply(state);
  EXPECT_THAT(list_token_ids(state, "ada"), IsEmpty());
  EXPECT_THAT(list_effective_groups(state, "ada"), IsEmpty());
}

TEST_F(UserModel, GivesADisabledIdentityNoToken) {
  apply_sign_in(make_sign_in("1", "ada"));
  const CreateToken creation{{.id = "created", .identity = "ada"}};
  creation.apply(state);
  EXPECT_EQ(change_user(proto::UserChange::DISABLE), 2);
  EXPECT_THAT(list_token_ids(state, "ada"), IsEmpty());
  EXPECT_THAT([&] { creation.apply(state); }, ThrowsError(ErrorCode::permission_denied));
  change_user(proto::UserChange::UNLINK);
  EXPECT_THAT(bind_sign_in(make_sign_in("1", "ada")),
              ThrowsError(ErrorCode::permission_denied, "disabled"));

  change_user(proto::UserChange::ENABLE, 500);
  EXPECT_THAT(bind_sign_in(make_sign_in("1", "ada", 499)),
              ThrowsError(ErrorCode::permission_denied, "issued before"));
  EXPECT_EQ(apply_sign_in(make_sign_in("1", "ada", 500)), "ada");
}

TEST_F(UserModel, ReplacesTheTokenThatExpiresFirstPastTheLimit) {
  for (uint64_t index = 0; index <= kMaxUserTokenCount; ++index) {
    apply_sign_in(make_sign_in("1", "ada", 100 + index));
  }
  EXPECT_EQ(list_sign_in_tokens(state).size(), kMaxUserTokenCount);
  EXPECT_FALSE(find_token(state, "t1"));
  EXPECT_TRUE(find_token(state, "t2"));
}

}  // namespace
}  // namespace weir::replication
