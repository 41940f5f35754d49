#include "replication/model/history.h"

#include "replication/model/format_level.h"
#include "replication/model/refs.h"
#include "replication/test_values.h"

namespace weir::replication {
namespace {

class History : public testing::Test {
 protected:
  // Returns the id of the change.
  uint64_t update_ref(std::string name, uint64_t old_number, uint64_t new_number) {
    const UpdateRefs command = make_push(get_repository(state, game.id),
                                         {make_update(std::move(name), old_number, new_number)});
    EXPECT_THAT(command.apply(state).rejections, testing::IsEmpty());
    return state.get_last_id();
  }

  void expire_changes() { erase_expired_ref_changes(state, game.id, UINT64_MAX, SIZE_MAX); }

  bool has_expired(std::string_view pattern, uint64_t after_id) const {
    return has_expired_ref_changes(state, game, pattern, after_id);
  }

  State state;
  const RepositoryRecord game = CreateRepository{"game"}.apply(state);
};

TEST_F(History, TwoRecoveriesFromOneStateShareNoIds) {
  const uint64_t position = update_ref("refs/heads/main", 0, 1);
  State first = state;
  State second = state;
  begin_history(first);
  begin_history(second);

  EXPECT_NE(get_history_id(first), get_history_id(state));
  EXPECT_NE(get_history_id(first), get_history_id(second));
  EXPECT_NE(first.get_last_id(), second.get_last_id());
  EXPECT_GT(get_ref_history_start_id(first, game.id), position + UINT32_MAX);
  EXPECT_EQ(get_format_level(first), kSupportedFormatLevel);
}

TEST_F(History, KeepsItsFirstId) {
  AssignHistoryId{{7}}.apply(state);
  AssignHistoryId{{9}}.apply(state);
  EXPECT_EQ(get_history_id(state), HistoryId{7});
}

TEST_F(History, ExpiredChangesCountOnlyForTheirOwnRefs) {
  RaiseFormatLevel{}.apply(state);
  const uint64_t position = update_ref("refs/heads/release", 0, 1);
  update_ref("refs/heads/main", 0, 1);
  for (const char* name : {"refs/heads/topic", "refs/heads/ada/fix/1"}) {
    update_ref(name, 0, 1);
    update_ref(name, 1, 0);
  }
  expire_changes();

  for (const char* pattern : {"refs/heads/release", "refs/tags/release", "refs/heads/bob/*"}) {
    EXPECT_FALSE(has_expired(pattern, position)) << pattern;
  }
  for (const char* pattern : {"HEAD", "refs/heads/main", "refs/heads/topic", "refs/heads/t*",
                              "refs/heads/ada", "refs/heads/ada/fix/*", "refs/*/*/fix"}) {
    EXPECT_TRUE(has_expired(pattern, position)) << pattern;
  }
  EXPECT_TRUE(has_expired("refs/heads/release", game.id));
}

TEST_F(History, ChangesThatExpiredAtFormatLevel2CountForEveryRef) {
  RaiseFormatLevel{2}.apply(state);
  const uint64_t position = update_ref("refs/heads/release", 0, 1);
  const uint64_t later_position = update_ref("refs/heads/main", 0, 1);
  expire_changes();
  RaiseFormatLevel{}.apply(state);
  update_ref("refs/heads/main", 1, 2);
  expire_changes();

  EXPECT_TRUE(has_expired("refs/heads/release", position));
  EXPECT_FALSE(has_expired("refs/heads/release", later_position));
}

}  // namespace
}  // namespace weir::replication
