#include "replication/model/repository_image.h"

#include "replication/model/format_level.h"
#include "replication/model/locks.h"
#include "replication/model/protection.h"
#include "replication/model/refs.h"
#include "replication/model/retention.h"
#include "replication/model/rules.h"
#include "replication/model/update_refs.h"
#include "replication/state/snapshot.h"
#include "support/error_matchers.h"

namespace weir::replication {
namespace {

const git::ObjectId kFirst = git::ObjectId::from_bytes(Bytes(20, '1'));
const git::ObjectId kSecond = git::ObjectId::from_bytes(Bytes(20, '2'));

void move_topic(State& state, RepositoryId id, git::ObjectId old_value, git::ObjectId new_value) {
  const UpdateRefs command{.repository_id = id,
                           .epoch = get_repository(state, id).epoch,
                           .updates = {{"refs/tags/topic", old_value, new_value}},
                           .segments = {{.id = Bytes(new_value.get_bytes())}}};
  ASSERT_TRUE(command.apply(state).rejections.empty());
}

class RepositoryImageTest : public testing::Test {
 protected:
  RepositoryImageTest() {
    State source;
    CreateRepository{.name = "other"}.apply(source);
    const RepositoryId id = CreateRepository{.name = "game"}.apply(source).id;
    AdvanceRetentionClock{.elapsed_ms = 100, .retention_ms = 100'000}.apply(source);
    move_topic(source, id, {}, kFirst);
    move_topic(source, id, kFirst, kSecond);
    image = make_repository_image(source, id);
  }

  RepositoryImage image;
  State state;
  const RepositoryRecord target = CreateRepository{.name = "copy"}.apply(state);
};

TEST_F(RepositoryImageTest, RestoresRefsCatalogAndRetainedValues) {
  RestoreRepository{target.id, image}.apply(state);
  EXPECT_EQ(get_repository(state, "copy").id, target.id);
  EXPECT_EQ(find_ref(state, target.id, "refs/tags/topic")->value, kSecond);
  EXPECT_EQ(list_segments(state, target.id).size(), 2);
  EXPECT_THAT(list_gc_roots(state, target.id), testing::ElementsAre(kFirst, kSecond));
}

TEST_F(RepositoryImageTest, UsesTheClockAndIdsOfTheNewCluster) {
  RestoreRepository{target.id, image}.apply(state);
  const RefChangeRecord restored = *find_latest_ref_change(state, target.id, "refs/tags/topic");
  EXPECT_EQ(restored.retention_clock_ms, get_retention_clock_ms(state));
  move_topic(state, target.id, kSecond, kFirst);
  EXPECT_GT(find_latest_ref_change(state, target.id, "refs/tags/topic")->id, restored.id);
}

TEST_F(RepositoryImageTest, RefusesARepositoryWithObjects) {
  move_topic(state, target.id, {}, kFirst);
  const RestoreRepository command{target.id, image};
  EXPECT_THAT([&] { command.apply(state); }, ThrowsError(ErrorCode::conflict, "not empty"));
}

TEST_F(RepositoryImageTest, RefusesARepositoryInWhichTheSegmentsWouldBeAbandoned) {
  AbortSweep{target.id, BeginSweep{target.id, target.epoch}.apply(state)}.apply(state);
  const RestoreRepository command{target.id, image};
  EXPECT_THAT([&] { command.apply(state); }, ThrowsError(ErrorCode::conflict, "restore again"));
}

class RestorePartsTest : public RepositoryImageTest {
 protected:
  // Stages every part of `image` but the last, and returns the command for that one.
  CompleteRestore stage_parts(uint64_t restore_id) {
    const std::vector<RepositoryImage> images = split_repository_image(image, 1);
    EXPECT_EQ(images.size(), image.entries.size());
    proto::RestorePart part;
    part.set_repository_id(target.id);
    part.set_restore_id(restore_id);
    for (size_t index = 0; index < images.size(); ++index) {
      part.set_index(index);
      part.set_encoded_image(serialize(images[index]));
      if (index + 1 < images.size()) {
        StageRestorePart{part}.apply(state);
      }
    }
    return {part};
  }

  size_t count_records() const { return state.count_prefix(make_repository_prefix(target.id)); }
};

TEST_F(RestorePartsTest, GiveTheSameStateAsOneCommand) {
  State expected_state = state;
  RestoreRepository{target.id, image}.apply(expected_state);
  stage_parts(1).apply(state);
  EXPECT_EQ(encode_snapshot(state), encode_snapshot(expected_state));
}

TEST_F(RestorePartsTest, EraseRestrictionsOfTheTargetOnlyBelowLevel5) {
  image.entries.clear();  // Its segments have no receipts.
  proto::RestorePart part;
  part.set_repository_id(target.id);
  part.set_encoded_image(serialize(image));
  ChangeRule rule_command;
  rule_command.change.set_repository_id(target.id);
  rule_command.change.mutable_rule()->set_kind(proto::Rule::LOCK_SCOPE);
  rule_command.change.mutable_rule()->set_pattern("refs/heads/release");
  const std::map<std::string, std::function<void(State&)>> restrictions = {
      {"a lock", [&](State& copy) { add_lock(copy, target.id, {.path = "art.psd"}, ""); }},
      {"the rule", [&](State& copy) { rule_command.apply(copy); }},
      {"the protection",
       [&](State& copy) { SetProtection{target.id, "refs/heads/release", true}.apply(copy); }}};
  for (const auto& [expected_text, add_restriction] : restrictions) {
    State old_state = state;
    RaiseFormatLevel{.level = 4}.apply(old_state);
    add_restriction(old_state);
    State new_state = old_state;
    RaiseFormatLevel{.level = 5}.apply(new_state);

    EXPECT_THAT([&] { CompleteRestore{part}.apply(new_state); },
                ThrowsError(ErrorCode::conflict, expected_text));
    CompleteRestore{part}.apply(old_state);
    EXPECT_NO_THROW(check_no_own_restrictions(old_state, target));
  }
}

TEST_F(RestorePartsTest, AreInNoBackup) {
  const Bytes expected_image = serialize(make_repository_image(state, target.id));
  stage_parts(1);
  EXPECT_EQ(serialize(make_repository_image(state, target.id)), expected_image);
}

TEST_F(RestorePartsTest, AreDiscardedByAnotherRestore) {
  const CompleteRestore first = stage_parts(1);
  const CompleteRestore second = stage_parts(2);
  EXPECT_THAT([&] { first.apply(state); }, ThrowsError(ErrorCode::conflict, "another restore"));
  second.apply(state);
  EXPECT_EQ(find_ref(state, target.id, "refs/tags/topic")->value, kSecond);
}

TEST_F(RestorePartsTest, AreErasedOnlyAfterAPush) {
  const CompleteRestore command = stage_parts(1);
  const size_t staged_count = count_records();
  AdvanceRetentionClock{.retention_ms = 100'000}.apply(state);
  EXPECT_EQ(count_records(), staged_count);

  move_topic(state, target.id, {}, kFirst);
  const size_t pushed_count = count_records();
  AdvanceRetentionClock{.retention_ms = 100'000}.apply(state);
  EXPECT_EQ(count_records(), pushed_count - command.last_part.index());
  EXPECT_THAT([&] { command.apply(state); }, ThrowsError(ErrorCode::conflict, "not empty"));
}

}  // namespace
}  // namespace weir::replication
