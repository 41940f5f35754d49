#include <gmock/gmock.h>

#include "git/hasher.h"
#include "replication/model/format_level.h"
#include "replication/model/pins.h"
#include "support/error_matchers.h"

namespace weir::replication {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class PinRemoval : public testing::Test {
 protected:
  void raise_level(FormatLevel level) { RaiseFormatLevel{level}.apply(state); }

  RenewCheckedPins make_renewal(const std::string& owner, const git::ObjectId& id) const {
    RenewCheckedPins command;
    command.arguments.set_repository_id(game.id);
    command.arguments.set_epoch(game.epoch);
    command.arguments.set_owner(owner);
    command.arguments.add_object_ids(Bytes(id.get_bytes()));
    command.arguments.set_removal_count(get_pin_removal_count(state, game.id));
    return command;
  }

  RemoveMatchingPins make_removal() const {
    RemoveMatchingPins command;
    command.arguments.set_repository_id(game.id);
    return command;
  }

  State state;
  const RepositoryRecord game = CreateRepository{"game"}.apply(state);
  const git::ObjectId secret = git::hash_bytes(git::HashAlgorithm::sha1, "secret");
  const git::ObjectId other = git::hash_bytes(git::HashAlgorithm::sha1, "other");
};

TEST_F(PinRemoval, RefusesEachRenewalThatWasCheckedBeforeIt) {
  raise_level(5);
  for (int round = 0; round < 2; ++round) {
    const RenewCheckedPins renewal = make_renewal("alice", secret);
    renewal.apply(state);
    ASSERT_THAT(list_pins(state, game.id), SizeIs(1));
    round == 0 ? make_removal().apply(state) : RemovePins{game.id, "alice", {secret}}.apply(state);
    EXPECT_THAT([&] { renewal.apply(state); }, ThrowsError(ErrorCode::conflict));
    EXPECT_THAT(list_pins(state, game.id), IsEmpty());
  }
}

TEST_F(PinRemoval, TakesThePinsThatMatchWhenItIsApplied) {
  raise_level(5);
  RemoveMatchingPins removal = make_removal();
  removal.arguments.set_object_id(Bytes(secret.get_bytes()));
  for (const char* owner : {"alice", "bob"}) {
    make_renewal(owner, secret).apply(state);
    make_renewal(owner, other).apply(state);
  }
  removal.apply(state);
  EXPECT_THAT(list_matching_pins(state, removal.arguments), IsEmpty());
  EXPECT_THAT(list_pins(state, game.id), SizeIs(2));

  removal = make_removal();
  removal.arguments.set_owner("alice");
  removal.apply(state);
  EXPECT_THAT(list_pins(state, game.id, "alice"), IsEmpty());
  EXPECT_THAT(list_pins(state, game.id, "bob"), SizeIs(1));
}

TEST_F(PinRemoval, IsNotCountedAtLevelFour) {
  raise_level(4);
  RemovePins{game.id, "alice", {secret}}.apply(state);
  EXPECT_EQ(get_pin_removal_count(state, game.id), 0);
}

}  // namespace
}  // namespace weir::replication
