// Commands whose submitter has checked a state that changes before they are applied.

#include "replication/model/deleted_repositories.h"
#include "replication/model/format_level.h"
#include "replication/model/lock_changes.h"
#include "replication/test_values.h"

namespace weir::replication {
namespace {

class WriteFences : public testing::Test {
 protected:
  WriteFences() { RaiseFormatLevel{}.apply(state); }

  void delete_game() {
    DeleteRepository command;
    command.deletion.set_repository_id(game.id);
    command.apply(state);
  }

  ChangeLocks make_lock_request(uint64_t command_id) {
    ChangeLocks command;
    command.change.set_repository_id(game.id);
    command.change.set_owner("alice");
    command.change.set_request_number(++request_number);
    command.change.set_command_id(command_id);
    return command;
  }

  uint64_t acquire_lock(uint64_t command_id, const std::string& path) {
    ChangeLocks command = make_lock_request(command_id);
    command.change.add_acquired_paths()->set_path(path);
    return command.apply(state).acquisition.new_lock_ids.at(0);
  }

  State state;
  const RepositoryRecord game = CreateRepository{"game"}.apply(state);
  uint64_t request_number = 0;
};

TEST_F(WriteFences, ErasesNoRepositoryThatHasBeenRestored) {
  delete_game();
  UndeleteRepository restoration;
  restoration.restoration.set_repository_id(game.id);
  restoration.apply(state);
  EXPECT_THAT([&] { EraseRepository{game.id}.apply(state); },
              ThrowsError(ErrorCode::conflict, "is not deleted"));
  EXPECT_TRUE(find_repository(state, "game"));
  delete_game();
  EraseRepository{game.id}.apply(state);
  EXPECT_FALSE(find_repository(state, game.id));
}

TEST_F(WriteFences, RevokesOnlyTheLocksOfTheSameCommand) {
  const uint64_t earlier_id = acquire_lock(1, "earlier.psd");
  const uint64_t granted_id = acquire_lock(2, "granted.psd");
  ChangeLocks revocation = make_lock_request(2);
  revocation.change.set_is_revocation(true);
  revocation.change.add_released_lock_ids(earlier_id);
  revocation.change.add_released_lock_ids(granted_id);
  revocation.apply(state);
  EXPECT_TRUE(find_lock(state, game.id, earlier_id));
  EXPECT_FALSE(find_lock(state, game.id, granted_id));
}

TEST_F(WriteFences, AmendsOnlyTheLocksThatAreStillHeld) {
  acquire_lock(1, "held.psd");
  ChangeLocks amendment = make_lock_request(1);
  amendment.change.set_is_amendment(true);
  for (const char* name : {"held.psd", "released.psd"}) {
    proto::LockPath& path = *amendment.change.add_acquired_paths();
    path.set_path(name);
    path.set_folded_path(name);
    path.add_edit_branches("refs/heads/art");
  }
  amendment.apply(state);
  EXPECT_EQ(list_edit_branches(state, game.id, "", "held.psd").size(), 1);
  EXPECT_FALSE(find_lock(state, game.id, "released.psd", ""));
}

TEST_F(WriteFences, ChecksAPushAgainAfterItsAuthorHasLockedOneOfItsPaths) {
  const LockFence fence{state.get_last_id(), {LockFence::hash_path("hero.psd")}};
  acquire_lock(1, "other.psd");
  EXPECT_FALSE(fence.is_outdated(state, game.id, "alice"));
  acquire_lock(2, "hero.psd");
  EXPECT_TRUE(fence.is_outdated(state, game.id, "alice"));
}

}  // namespace
}  // namespace weir::replication
