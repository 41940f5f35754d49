#include "replication/model/submits.h"

#include "replication/model/refs.h"
#include "replication/model/repository_image.h"
#include "replication/model/retention.h"
#include "replication/model/rules.h"
#include "replication/test_values.h"

namespace weir::replication {
namespace {

constexpr std::string_view kBranch = "refs/heads/topic";

TEST(LandedCommits, ExpireAfterARestoreIntoAClusterWithAnEarlierClock) {
  State source;
  put_format_level(source, kSupportedFormatLevel);
  const RepositoryRecord game = CreateRepository{"game"}.apply(source);
  State target = source;
  AdvanceRetentionClock{.elapsed_ms = 1000, .retention_ms = 1'000'000}.apply(source);
  ASSERT_GT(get_retention_clock_ms(source), get_retention_clock_ms(target));
  const RefUpdate update = make_update(std::string(kBranch), 0, 1);
  CommitSubmits submit{game.id, {CommitPush{make_push(game, {update})}}};
  submit.batch.set_branch(std::string(kBranch));
  submit.batch.add_commits()->set_submitted_id(Bytes(update.new_value.get_bytes()));
  submit.steps.front().details.set_policy_checksum(
      compute_policy_checksum(source, game, submit.steps.front().push.author));
  ASSERT_TRUE(submit.apply(source));

  RestoreRepository{game.id, make_repository_image(source, game.id)}.apply(target);
  erase_expired_landed_commits(target, game.id);
  EXPECT_TRUE(find_landed_commit(target, game.id, std::string(kBranch), update.new_value));
  erase_expired_ref_changes(target, game.id, UINT64_MAX, SIZE_MAX);
  erase_expired_landed_commits(target, game.id);
  EXPECT_FALSE(find_landed_commit(target, game.id, std::string(kBranch), update.new_value));
}

}  // namespace
}  // namespace weir::replication
