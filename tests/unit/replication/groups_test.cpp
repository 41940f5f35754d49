#include "replication/model/groups.h"

#include "replication/model/deleted_repositories.h"
#include "replication/model/rules.h"
#include "replication/test_values.h"

namespace weir::replication {
namespace {

class GroupDeletion : public testing::Test {
 protected:
  GroupDeletion() {
    ChangeGroup creation;
    creation.change.set_name("leads");
    creation.change.set_creates_group(true);
    creation.apply(state);
    ChangeRule rule;
    rule.change.set_repository_id(game.id);
    rule.change.mutable_rule()->set_pattern("HEAD");
    rule.change.mutable_rule()->add_members("@leads");
    rule.apply(state);
    deletion.change.set_name("leads");
    deletion.change.set_deletes_group(true);
  }

  State state;
  const RepositoryRecord game = CreateRepository{"game"}.apply(state);
  ChangeGroup deletion;
};

TEST_F(GroupDeletion, IsRefusedByTheCommandUntilTheRepositoryOfTheRuleIsErased) {
  put_format_level(state, 4);
  EXPECT_THROW(deletion.apply(state), Error);
  DeleteRepository repository_deletion;
  repository_deletion.deletion.set_repository_id(game.id);
  repository_deletion.apply(state);
  EXPECT_THROW(deletion.apply(state), Error);
  EraseRepository{game.id}.apply(state);
  deletion.apply(state);
  EXPECT_THAT(list_groups(state), testing::IsEmpty());
}

TEST_F(GroupDeletion, ReplaysAsBeforeAtLevel3) {
  put_format_level(state, 3);
  deletion.apply(state);
  EXPECT_THAT(list_groups(state), testing::IsEmpty());
}

}  // namespace
}  // namespace weir::replication
