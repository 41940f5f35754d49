#include "replication/model/commit_push.h"
#include "replication/model/deleted_repositories.h"
#include "replication/model/format_level.h"
#include "replication/model/lock_changes.h"
#include "replication/model/members.h"
#include "replication/model/pins.h"
#include "replication/model/protection.h"
#include "replication/model/resent_pushes.h"
#include "replication/model/retention_ticker.h"
#include "replication/model/rules.h"
#include "replication/test_values.h"

namespace weir::replication {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;

auto Rejects(uint64_t update_index, const std::string& text) {
  return testing::AllOf(Field(&RefRejection::update_index, update_index),
                        Field(&RefRejection::reason, HasSubstr(text)));
}

class Model : public testing::Test {
 protected:
  RepositoryRecord get_game() const { return get_repository(state, "game"); }
  uint64_t get_ref(std::string_view name) const { return get_ref_number(state, game, name); }

  std::vector<RefRejection> push(std::vector<RefUpdate> updates, bool is_atomic = false) {
    UpdateRefs command = make_push(get_game(), std::move(updates));
    command.is_atomic = is_atomic;
    if (get_format_level(state) == kFirstFormatLevel) {  // Later, a segment needs receipts.
      command.segments = {{fmt::format("segment-{}", ++push_count)}};
    }
    return command.apply(state).rejections;
  }

  void advance_clock(Milliseconds duration, Milliseconds retention) {
    const auto tick_ms = static_cast<uint64_t>(get_tick_interval(retention).count());
    for (uint64_t count = duration.count() / tick_ms; count > 0; --count) {
      AdvanceRetentionClock{get_retention_clock_ms(state), tick_ms,
                            static_cast<uint64_t>(retention.count())}
          .apply(state);
    }
  }

  State state;
  const RepositoryRecord game = CreateRepository{"game"}.apply(state);
  size_t push_count = 0;
};

TEST_F(Model, ComparesEachRefBeforeSwappingIt) {
  push({make_update("refs/heads/a", 0, 1), make_update("refs/heads/b", 0, 1)});
  EXPECT_THAT(push({make_update("refs/heads/c", 1, 2), make_update("refs/heads/b", 1, 2),
                    make_update("refs/heads/a", 0, 2)}),
              ElementsAre(Rejects(0, "does not exist"), Rejects(2, "already exists")));
  EXPECT_THAT(push({make_update("refs/heads/b", 1, 3)}), ElementsAre(Rejects(0, "stale info")));
  EXPECT_EQ(get_ref("refs/heads/a"), 1);
  EXPECT_EQ(get_ref("refs/heads/b"), 2);
  EXPECT_EQ(list_segments(state, game.id).size(), 2);
  EXPECT_THAT([&] { push({make_update("refs/heads/a", 1, 2), make_update("refs/heads/a", 2, 3)}); },
              ThrowsError(ErrorCode::invalid_input, "more than once"));
}

TEST_F(Model, ChangesNothingWhenPartOfAnAtomicPushFails) {
  EXPECT_THAT(push({make_update("refs/heads/a", 0, 1), make_update("refs/heads/b", 5, 1)}, true),
              ElementsAre(Rejects(0, "atomic push failed"), Rejects(1, "stale info")));
  EXPECT_EQ(get_ref("refs/heads/a"), 0);
  EXPECT_THAT(list_segments(state, game.id), IsEmpty());
  EXPECT_FALSE(find_latest_ref_change(state, game.id, "refs/heads/a"));
}

TEST_F(Model, AcknowledgesAResentPushOnlyWhileItIsTheLatestChange) {
  push({make_update("refs/heads/a", 0, 1)});
  const uint64_t refs_version = get_game().refs_version;
  EXPECT_THAT(push({make_update("refs/heads/a", 0, 1)}), IsEmpty());
  EXPECT_EQ(get_game().refs_version, refs_version);

  UpdateRefs from_bob = make_push(game, {make_update("refs/heads/a", 0, 1)});
  from_bob.author = "bob";
  EXPECT_THAT(from_bob.apply(state).rejections, ElementsAre(Rejects(0, "stale info")));
  push({make_update("refs/heads/a", 1, 2)});
  EXPECT_THAT(push({make_update("refs/heads/a", 0, 1)}), ElementsAre(Rejects(0, "stale info")));
}

TEST_F(Model, AppliesNoSecondCopyOfAPushThatStatesWhenItBegan) {
  push({make_update("refs/heads/a", 0, 1)});
  push({make_update("refs/heads/a", 1, 0)});
  UpdateRefs creation = make_push(game, {make_update("refs/heads/a", 0, 1)});
  creation.push = {.nonce = 7, .min_change_id = get_game().refs_version + 1};
  EXPECT_THAT(creation.apply(state).rejections, IsEmpty());
  EXPECT_EQ(get_ref("refs/heads/a"), 1);

  push({make_update("refs/heads/a", 1, 0)});
  EXPECT_THAT(creation.apply(state).rejections, IsEmpty());
  EXPECT_EQ(get_ref("refs/heads/a"), 0);

  push({make_update("refs/heads/a", 0, 2)});
  creation.author = "bob";
  EXPECT_THAT(creation.apply(state).rejections, ElementsAre(Rejects(0, "stale info")));
}

TEST_F(Model, TellsAnEqualPushOfTheSameAuthorFromACopy) {
  RaiseFormatLevel{}.apply(state);
  UpdateRefs first = make_push(game, {make_update("refs/heads/a", 0, 1)});
  first.push = {.nonce = 7, .min_change_id = state.get_last_id() + 1};
  UpdateRefs second = first;
  second.push.nonce = 8;
  EXPECT_THAT(first.apply(state).rejections, IsEmpty());
  EXPECT_THAT(second.apply(state).rejections, ElementsAre(Rejects(0, "stale info")));

  push({make_update("refs/heads/a", 1, 0)});
  EXPECT_THAT(first.apply(state).rejections, IsEmpty());
  EXPECT_EQ(get_ref("refs/heads/a"), 0);
  EXPECT_THAT(second.apply(state).rejections, IsEmpty());
  EXPECT_EQ(get_ref("refs/heads/a"), 1);
}

TEST_F(Model, RecognisesACopyFromBeforeTheFormatLevelRose) {
  UpdateRefs copy = make_push(game, {make_update("refs/heads/a", 0, 1)});
  copy.push = {.nonce = 7, .min_change_id = state.get_last_id() + 1};
  copy.apply(state);
  RaiseFormatLevel{}.apply(state);
  push({make_update("refs/heads/a", 1, 0)});
  EXPECT_THAT(copy.apply(state).rejections, IsEmpty());
  EXPECT_EQ(get_ref("refs/heads/a"), 0);
}

TEST_F(Model, RaisesNoFormatLevelAfterTheMembershipChanged) {
  InitializeMembership{{{.name = "voter"}}}.apply(state);
  RaiseFormatLevel{.membership_version = 0}.apply(state);
  EXPECT_EQ(get_format_level(state), 1);
  RaiseFormatLevel{.membership_version = 1}.apply(state);
  EXPECT_EQ(get_format_level(state), kSupportedFormatLevel);
}

TEST_F(Model, KeepsADeletedRepositoryForTheRetentionPeriod) {
  constexpr std::chrono::seconds kRetention{40};
  push({make_update("refs/heads/a", 0, 1)});
  DeleteRepository deletion;
  deletion.deletion.set_repository_id(game.id);
  deletion.apply(state);
  EXPECT_THAT([&] { make_push(game, {make_update("refs/heads/a", 1, 2)}).apply(state); },
              ThrowsError(ErrorCode::not_found, "deleted"));
  const RepositoryRecord successor = CreateRepository{"game"}.apply(state);
  advance_clock(kRetention, kRetention);
  EXPECT_EQ(get_ref("refs/heads/a"), 1);
  advance_clock(kRetention / 2, kRetention);
  EXPECT_FALSE(find_repository(state, game.id));
  EXPECT_EQ(get_game().id, successor.id);
}

TEST_F(Model, ReleasesNoLockForASecondCopyOfAPush) {
  UpdateRefs copy = make_push(game, {make_update("refs/heads/a", 0, 1)});
  copy.apply(state);
  copy.released_lock_ids =
      AcquireLocks{game.id, {"hero.psd"}, copy.author}.apply(state).new_lock_ids;
  EXPECT_THAT(copy.apply(state).rejections, IsEmpty());
  EXPECT_TRUE(find_lock(state, game.id, "hero.psd"));
}

TEST_F(Model, AppliesNoLockRequestAfterALaterOneOfItsWorkspace) {
  const auto make_request = [&](uint64_t number) {
    ChangeLocks request;
    request.change.set_repository_id(game.id);
    request.change.set_owner("alice");
    request.change.set_request_number(number);
    return request;
  };
  ChangeLocks grant = make_request(1);
  grant.change.add_acquired_paths()->set_path("hero.psd");
  make_request(2).apply(state);
  EXPECT_EQ(grant.apply(state).superseding_number, 2);
  EXPECT_FALSE(find_lock(state, game.id, "hero.psd"));

  grant.change.set_request_number(3);
  ChangeLocks release = make_request(4);
  release.change.add_released_lock_ids(grant.apply(state).acquisition.new_lock_ids.at(0));
  grant.change.set_request_number(5);
  grant.apply(state);
  EXPECT_EQ(release.apply(state).superseding_number, 5);
  EXPECT_TRUE(find_lock(state, game.id, "hero.psd"));
}

TEST_F(Model, CommitsNoPushThatWasCheckedBeforeItsRefWasProtected) {
  CommitPush command{make_push(game, {make_update("refs/heads/a", 0, 1)})};
  command.details.set_policy_checksum(compute_policy_checksum(state, game, command.push.author));
  SetProtection{game.id, "refs/heads/a"}.apply(state);
  EXPECT_TRUE(command.apply(state).is_check_outdated);
  EXPECT_EQ(get_ref("refs/heads/a"), 0);
}

TEST_F(Model, KeepsAnEditBranchThatChangedAfterThePushWasChecked) {
  const std::vector<std::string> branches = {"refs/heads/changed", "refs/heads/unchanged"};
  push({make_update(branches[0], 0, 1), make_update(branches[1], 0, 1)});
  CommitPush command{make_push(game, {make_update("refs/heads/main", 0, 1)})};
  command.details.set_policy_checksum(compute_policy_checksum(state, game, command.push.author));
  command.push.lock_fence.last_checked_id = state.get_last_id();
  proto::LockedEdit& edit = *command.details.add_locked_edits();
  edit.set_path("hero.psd");
  edit.set_branch("refs/heads/main");
  edit.set_is_scope_branch(true);
  edit.mutable_obsolete_branches()->Assign(branches.begin(), branches.end());
  push({make_update(branches[0], 1, 2)});
  const auto list_kept_branches = [&](FormatLevel level) {
    State copy = state;
    RaiseFormatLevel{.level = level}.apply(copy);
    set_edit_branches(copy, game.id, "", "hero.psd", branches);
    command.apply(copy);
    return list_edit_branches(copy, game.id, "", "hero.psd");
  };

  EXPECT_THAT(list_kept_branches(4), IsEmpty());  // A released level keeps its effect.
  EXPECT_THAT(list_kept_branches(5), ElementsAre(branches[0]));
}

TEST_F(Model, AppliesNoCopyOfAFinalizedPush) {
  push({make_update("refs/heads/b", 0, 2)});
  UpdateRefs copy =
      make_push(game, {make_update("refs/heads/b", 0, 1), make_update("refs/heads/a", 0, 1)});
  copy.push = {.nonce = 7, .min_change_id = get_game().refs_version + 1};
  EXPECT_THAT(copy.apply(state).rejections, ElementsAre(Rejects(0, "stale info")));
  const FinalizePush finalization{game.id, copy.push, copy.author, copy.updates};
  EXPECT_THAT(finalization.apply(state), ElementsAre(1));

  push({make_update("refs/heads/b", 2, 0)});
  EXPECT_THAT(copy.apply(state).rejections, ElementsAre(Rejects(0, "an earlier copy")));
  EXPECT_EQ(get_ref("refs/heads/b"), 0);
  advance_clock(std::chrono::seconds(60), std::chrono::seconds(40));
  EXPECT_FALSE(is_push_finalized(state, game.id, copy.push));
}

TEST_F(Model, RefusesARefThatIsADirectoryOfAnother) {
  push({make_update("refs/heads/a/b", 0, 1)});
  EXPECT_THAT(push({make_update("refs/heads/a", 0, 1), make_update("refs/heads/a/b/c", 0, 1),
                    make_update("refs/heads/a/bc", 0, 1)}),
              ElementsAre(Rejects(0, "refs/heads/a/b"), Rejects(1, "refs/heads/a/b")));
  EXPECT_THAT(push({make_update("refs/heads/a/b/c", 0, 1), make_update("refs/heads/a/b", 1, 0)}),
              IsEmpty());
}

TEST_F(Model, AdoptsMasterAsTheDefaultBranchAndKeepsIt) {
  push({make_update("refs/heads/topic", 0, 1)});
  EXPECT_EQ(get_head_branch(state, get_game()), "refs/heads/topic");
  push({make_update("refs/heads/master", 0, 1)});
  push({make_update("refs/heads/main", 0, 1)});
  EXPECT_EQ(get_head_branch(state, get_game()), "refs/heads/master");
}

TEST_F(Model, GivesARecreatedRepositoryANewIdAndNoRefs) {
  push({make_update("refs/heads/a", 0, 1)});
  EraseRepository{game.id}.apply(state);
  EXPECT_NE(CreateRepository{"game"}.apply(state).id, game.id);
  EXPECT_THAT(list_gc_roots(state, game.id), IsEmpty());
  for (const char* name : {"", "..", "a/b", "game.git", "-x"}) {
    EXPECT_THAT([&] { CreateRepository{name}.apply(state); },
                ThrowsError(ErrorCode::invalid_input));
  }
}

TEST_F(Model, FencesPushesThatWereVerifiedBeforeOrDuringASweep) {
  push({make_update("refs/heads/a", 0, 1)});
  const UpdateRefs verified_before = make_push(get_game(), {make_update("refs/heads/b", 0, 1)});
  const Epoch epoch = BeginSweep{game.id, game.epoch, {"staged"}}.apply(state);
  const UpdateRefs verified_during = make_push(get_game(), {make_update("refs/heads/b", 0, 1)});
  EXPECT_TRUE(verified_during.apply(state).is_epoch_stale);

  CommitSweep{game.id, epoch, {"segment-1"}, {{"staged"}}}.apply(state);
  EXPECT_TRUE(verified_before.apply(state).is_epoch_stale);
  EXPECT_TRUE(verified_during.apply(state).is_epoch_stale);
  EXPECT_THAT(list_segments(state, game.id), ElementsAre(Field(&SegmentRecord::id, "staged")));
  EXPECT_THAT(([&] { CommitSweep{game.id, epoch}.apply(state); }),
              ThrowsError(ErrorCode::conflict));
}

TEST_F(Model, KeepsSupersededValuesAndPinsForTheRetentionPeriod) {
  constexpr Milliseconds kRetention = std::chrono::seconds(40);
  push({make_update("refs/heads/a", 0, 1)});
  advance_clock(2 * kRetention, kRetention);
  push({make_update("refs/heads/a", 1, 2)});
  RenewPins{game.id, game.epoch, "alice", {make_id(3), make_id(4)}}.apply(state);
  advance_clock(kRetention, kRetention);
  EXPECT_THAT(list_gc_roots(state, game.id),
              ElementsAre(make_id(1), make_id(2), make_id(3), make_id(4)));

  RenewPins{game.id, game.epoch, "alice", {make_id(4)}}.apply(state);
  advance_clock(2 * get_retention_margin(kRetention), kRetention);
  EXPECT_THAT(list_gc_roots(state, game.id), ElementsAre(make_id(2), make_id(4)));
}

TEST_F(Model, BoundsTheEffectOfAClockJumpToOneTick) {
  constexpr Milliseconds kRetention = std::chrono::days(14);
  RetentionTicker ticker(kRetention);
  EXPECT_FALSE(ticker.poll(state, {}));
  const AdvanceRetentionClock tick = *ticker.poll(state, Clock::time_point(std::chrono::years(1)));
  tick.apply(state);
  tick.apply(state);
  EXPECT_EQ(Milliseconds(get_retention_clock_ms(state)), 2 * get_tick_interval(kRetention));
}

TEST_F(Model, FencesAPushOnlyAgainstNewLocksOfOthersOnItsPaths) {
  AcquireLocks{game.id, {"art/old.psd"}, "bob"}.apply(state);
  UpdateRefs command = make_push(game, {make_update("refs/heads/a", 0, 1)});
  command.lock_fence = {state.get_last_id(),
                        {LockFence::hash_path("art"), LockFence::hash_path("a.txt")}};
  std::ranges::sort(command.lock_fence.path_hashes);
  AcquireLocks{game.id, {"art/own.psd"}, "alice"}.apply(state);
  AcquireLocks{game.id, {"artwork/x.psd", "b.txt"}, "bob"}.apply(state);
  EXPECT_FALSE(command.lock_fence.is_outdated(state, game.id, "alice"));

  for (const char* path : {"art/deep/new.psd", "a.txt"}) {
    State copy = state;
    AcquireLocks{game.id, {path}, "bob"}.apply(copy);
    EXPECT_TRUE(command.apply(copy).is_check_outdated);
    EXPECT_FALSE(find_ref(copy, game.id, "refs/heads/a"));
  }
}

TEST_F(Model, ReleasesLocksWithAPushOnlyIfItSucceeds) {
  UpdateRefs command = make_push(game, {make_update("refs/heads/a", 7, 1)});
  command.released_lock_ids =
      AcquireLocks{game.id, {"hero.psd"}, "alice"}.apply(state).new_lock_ids;
  command.apply(state);
  EXPECT_TRUE(find_lock(state, game.id, "hero.psd"));
  command.updates = {make_update("refs/heads/a", 0, 1)};
  command.apply(state);
  EXPECT_FALSE(find_lock(state, game.id, "hero.psd"));
}

TEST_F(Model, ChangesOneVoterAtATime) {
  const auto make_voter = [](const std::string& name) {
    return Member{name, Role::voter, "http://" + name + ":1", "http://" + name + ":2"};
  };
  InitializeMembership{{make_voter("a")}}.apply(state);
  AddMember{make_voter("b")}.apply(state);
  EXPECT_THAT([&] { AddMember{make_voter("c")}.apply(state); },
              ThrowsError(ErrorCode::conflict, "still joining"));
  EXPECT_THAT([&] { RemoveMember{"a"}.apply(state); },
              ThrowsError(ErrorCode::conflict, "last active"));

  CompleteMemberChange{"b", MemberPhase::joining}.apply(state);
  RemoveMember{"a"}.apply(state);
  EXPECT_EQ(get_membership(state).list_voters().size(), 2);
  EXPECT_THAT(get_membership(state).list_active_voters(), ElementsAre(make_voter("b")));
  CompleteMemberChange{"a", MemberPhase::leaving}.apply(state);
  EXPECT_THAT(get_membership(state).members, ElementsAre(make_voter("b")));
}

}  // namespace
}  // namespace weir::replication
