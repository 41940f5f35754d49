#include <gmock/gmock.h>

#include "git/hasher.h"
#include "replication/model/pins.h"
#include "replication/model/retention.h"
#include "support/error_matchers.h"

namespace weir::replication {
namespace {

class ReleasedPins : public testing::Test {
 protected:
  // Pins kMaxPinsPerOwner new objects.
  std::vector<git::ObjectId> fill_quota() {
    std::vector<git::ObjectId> ids(kMaxPinsPerOwner);
    for (git::ObjectId& id : ids) {
      id = git::hash_bytes(git::HashAlgorithm::sha1, std::to_string(next_number++));
    }
    RenewPins{game.id, game.epoch, "alice", ids}.apply(state);
    return ids;
  }

  void release_pins(const std::vector<git::ObjectId>& ids) {
    ReleasePins command;
    command.arguments.set_repository_id(game.id);
    command.arguments.set_owner("alice");
    for (const git::ObjectId& id : ids) {
      command.arguments.add_object_ids(Bytes(id.get_bytes()));
    }
    command.apply(state);
  }

  State state;
  const RepositoryRecord game = CreateRepository{"game"}.apply(state);
  size_t next_number = 0;
};

TEST_F(ReleasedPins, FreeQuotaAndStayRootsUntilTheyExpire) {
  release_pins(fill_quota());
  fill_quota();
  EXPECT_EQ(list_gc_roots(state, game.id).size(), 2 * kMaxPinsPerOwner);
  erase_expired_pins(state, game.id, /*cutoff_clock_ms=*/1);
  EXPECT_THAT(list_gc_roots(state, game.id), testing::IsEmpty());
}

TEST_F(ReleasedPins, CountAgainAfterARenewal) {
  const std::vector<git::ObjectId> ids = fill_quota();
  release_pins(ids);
  RenewPins{game.id, game.epoch, "alice", ids}.apply(state);
  EXPECT_EQ(list_pins(state, game.id).size(), kMaxPinsPerOwner);
  EXPECT_THAT([&] { fill_quota(); }, ThrowsError(ErrorCode::limit_exceeded));
}

TEST_F(ReleasedPins, EndAtOnceWhenAnAdministratorRemovesThem) {
  const std::vector<git::ObjectId> ids = fill_quota();
  release_pins(ids);
  RemovePins{game.id, "alice", ids}.apply(state);
  EXPECT_THAT(list_gc_roots(state, game.id), testing::IsEmpty());
}

TEST_F(ReleasedPins, HaveALimit) {
  for (size_t count = 0; count < kMaxReleasedPinsPerOwner; count += kMaxPinsPerOwner) {
    release_pins(fill_quota());
  }
  const std::vector<git::ObjectId> ids = fill_quota();
  EXPECT_THAT([&] { release_pins(ids); }, ThrowsError(ErrorCode::limit_exceeded, "yet to expire"));
}

}  // namespace
}  // namespace weir::replication
