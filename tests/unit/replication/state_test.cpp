#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>
#include <sys/resource.h>

#include <csignal>
#include <map>

#include "replication/state/command.h"
#include "replication/state/snapshot.h"
#include "replication/state/state_machine.h"
#include "replication/state/state_store.h"
#include "replication/test_values.h"
#include "util/text.h"

namespace weir::replication {
namespace {

using Reference = std::map<Bytes, Bytes>;

Reference to_reference(const OrderedMap& map, ByteView first_key = "") {
  Reference reference;
  map.scan(first_key, [&](ByteView key, ByteView value) {
    EXPECT_TRUE(reference.empty() || reference.rbegin()->first < key);
    reference.emplace(key, value);
    return true;
  });
  return reference;
}

// Runs of adjacent keys make leaves split, merge and vanish.
void write_random_run(OrderedMap& map, Reference& reference) {
  const int first = *rc::gen::resize(100, rc::gen::inRange(10'000, 13'000));
  const int count = *rc::gen::resize(100, rc::gen::inRange(1, 1'500));
  const int value = *rc::gen::resize(100, rc::gen::inRange(0, 3));
  for (int number = first; number < first + count; ++number) {
    const Bytes key = std::to_string(number);
    if (value == 0) {
      map.erase(key);
      reference.erase(key);
    } else {
      map.put(key, std::to_string(value));
      reference[key] = std::to_string(value);
    }
  }
}

RC_GTEST_PROP(OrderedMap, MatchesStdMapAndKeepsCopiesIndependent, ()) {
  OrderedMap map;
  Reference reference;
  for (int round = 0; round < 8; ++round) {
    const OrderedMap previous_map = map;
    Reference replayed = reference;
    write_random_run(map, reference);
    RC_ASSERT(to_reference(previous_map) == replayed);
    RC_ASSERT(to_reference(map, "11500") ==
              Reference(reference.lower_bound("11500"), reference.end()));
    RC_ASSERT(map.find("11500").has_value() == reference.contains("11500"));

    map.visit_changes_since(previous_map, [&](ByteView key, std::optional<ByteView> value) {
      if (value) {
        RC_ASSERT(std::exchange(replayed[Bytes(key)], *value) != *value);
      } else {
        RC_ASSERT(replayed.erase(Bytes(key)) == 1U);
      }
    });
    RC_ASSERT(replayed == reference);
  }
}

class StateMachine : public testing::Test {
 protected:
  void append(const std::vector<RequestPart>& parts) { apply_entry(state, encode_entry(0, parts)); }

  template <Command Type>
  std::vector<RequestPart> make_request(uint64_t nonce, const Type& command) {
    return split_request({state.get_position().sequence, nonce}, encode_command(command));
  }

  State state;
  const RepositoryRecord repository = CreateRepository{"game"}.apply(state);
};

TEST_F(StateMachine, IgnoresARepeatedRequestEvenAfterTheRefHasReturned) {
  const auto creation = make_request(1, make_push(repository, {make_update("refs/heads/a", 0, 1)}));
  append(creation);
  append(make_request(2, make_push(repository, {make_update("refs/heads/a", 1, 0)})));
  append(creation);
  EXPECT_EQ(get_ref_number(state, repository, "refs/heads/a"), 0);

  while (find_outcome(state, creation.front().request_id)) {
    append({});
  }
  EXPECT_EQ(state.get_position().sequence, kRequestWindow + 1);
  append(creation);
  EXPECT_EQ(get_ref_number(state, repository, "refs/heads/a"), 0);
}

TEST_F(StateMachine, ExecutesALargeRequestOnceAllPartsHaveArrivedInAnyOrder) {
  UpdateRefs push = make_push(repository, {make_update("refs/heads/a", 0, 1)});
  push.author.assign(2 * kMaxPartBytes, 'x');
  const std::vector<RequestPart> parts = make_request(1, push);
  ASSERT_EQ(parts.size(), 3);
  append({parts[2], parts[0], parts[0]});
  EXPECT_FALSE(find_outcome(state, parts[0].request_id));
  append({parts[1]});
  EXPECT_EQ(find_latest_ref_change(state, repository.id, "refs/heads/a")->author, push.author);
}

TEST_F(StateMachine, UndoesAndReportsAFailedCommand) {
  UpdateRefs push = make_push(repository, {});
  push.segments = {{"first"}};
  push.apply(state);
  const auto request = make_request(1, CommitCompaction{repository.id, 1, {"first", "absent"}});
  append(request);
  EXPECT_THAT([&] { find_outcome(state, request[0].request_id)->get_result(); },
              ThrowsError(ErrorCode::conflict, "not in the catalog"));
  EXPECT_TRUE(find_segment(state, repository.id, "first"));
}

TEST_F(StateMachine, StopsAtADamagedEntryOrAnUnknownCommand) {
  Bytes entry = encode_entry(0, make_request(1, CreateRepository{"art"}));
  entry.back() ^= 1;
  EXPECT_THAT([&] { apply_entry(state, entry); }, ThrowsError(ErrorCode::corruption));
  EXPECT_THAT([&] { append(split_request({}, serialize(std::string("from_the_future")))); },
              ThrowsError(ErrorCode::internal, "upgrade this node"));
}

TEST_F(StateMachine, KeepsTheEntryFormat) {
  EXPECT_EQ(
      encode_hex(encode_entry(7, make_request(5, EraseRepository{3})).substr(sizeof(uint64_t))),
      "01"
      "0000000000000007"
      "01"
      "00050001"
      "13"
      "11" +
          encode_hex("delete_repository") + "03");
}

class StateStoreTest : public testing::Test {
 protected:
  void save_two_states() {
    StateStore store(directory.get_path());
    const RepositoryRecord removed = CreateRepository{"removed"}.apply(state);
    store.save(state);
    EraseRepository{removed.id}.apply(state);
    make_push(CreateRepository{"game"}.apply(state), {make_update("refs/heads/a", 0, 1)})
        .apply(state);
    store.save(state);
  }

  TemporaryDirectory directory;
  State state;
};

TEST_F(StateStoreTest, ReturnsTheLastSavedState) {
  save_two_states();
  EXPECT_EQ(encode_snapshot(StateStore(directory.get_path()).load()), encode_snapshot(state));
  EXPECT_EQ(to_reference(decode_snapshot(encode_snapshot(state)).get_map()),
            to_reference(state.get_map()));
}

TEST_F(StateStoreTest, SavesAgainAfterWritesHaveFailed) {
  save_two_states();
  StateStore store(directory.get_path());
  store.load();
  CreateRepository{"art"}.apply(state);
  rlimit original_limit{};
  ::getrlimit(RLIMIT_FSIZE, &original_limit);
  std::signal(SIGXFSZ, SIG_IGN);
  for (const rlim_t limit_bytes : {0, 0, 30, 100}) {
    const rlimit limit{limit_bytes, original_limit.rlim_max};
    ::setrlimit(RLIMIT_FSIZE, &limit);
    EXPECT_THAT([&] { store.save(state); }, ThrowsError(ErrorCode::io_failure));
    ::setrlimit(RLIMIT_FSIZE, &original_limit);
  }
  store.save(state);
  EXPECT_EQ(encode_snapshot(store.load()), encode_snapshot(state));
}

// A read of /proc/self/mem at offset 0 fails with EIO.
TEST_F(StateStoreTest, DiscardsAnUnreadableDatabase) {
  save_two_states();
  const Bytes name = read_file(directory.get_path() / "CURRENT");
  const Path manifest = directory.get_path() / name.substr(0, name.find('\n'));
  std::filesystem::remove(manifest);
  std::filesystem::create_symlink("/proc/self/mem", manifest);
  StateStore store(directory.get_path());
  EXPECT_TRUE(list_repositories(store.load()).empty());
  store.save(state);
  EXPECT_EQ(encode_snapshot(store.load()), encode_snapshot(state));
  std::filesystem::remove_all(directory.get_path().string() + ".damaged");
}

TEST_F(StateStoreTest, DiscardsADamagedDatabase) {
  save_two_states();
  StateStore(directory.get_path()).load();  // Turns RocksDB's log into a table file.
  for (const auto& entry : std::filesystem::directory_iterator(directory.get_path())) {
    if (entry.path().extension() == ".sst") {
      Bytes content = read_file(entry.path());
      content[20] ^= 1;
      write_file(entry.path(), content);
    }
  }
  StateStore store(directory.get_path());
  EXPECT_TRUE(list_repositories(store.load()).empty());
  store.save(state);
  EXPECT_EQ(encode_snapshot(store.load()), encode_snapshot(state));
}

}  // namespace
}  // namespace weir::replication
