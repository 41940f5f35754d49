#include "client/store/ref_store.h"

#include <csignal>

#include "client/store/lock_file.h"
#include "client/store/scratch_repository.h"
#include "platform/threads.h"

namespace weir::client {
namespace {

class RefStoreTest : public testing::Test, protected ScratchRepository {
 protected:
  RefStoreTest() {
    git.import_history(2);
    old_id = git.run_for_id({"rev-parse", "main^"});
    new_id = git.run_for_id({"rev-parse", "main"});
  }

  void expect_agreement_with_git() const {
    Bytes listing;
    for (const LocalRef& ref : refs.list()) {
      listing += fmt::format("{} {}\n", ref.id, ref.name);
      EXPECT_EQ(refs.resolve(ref.name), ref.id);
    }
    EXPECT_EQ(listing, git.run({"show-ref"}));
    git.run({"fsck", "--no-dangling"});
  }

  // A process that dies holding the lock leaves the link, and an owner file with no flock.
  void leave_stale_lock(const Path& path) const {
    EXPECT_EXIT(
        {
          LockSet locks(directory);
          locks.acquire(path);
          std::raise(SIGKILL);
        },
        testing::KilledBySignal(SIGKILL), "");
  }

  const Hooks hooks;
  const ReflogWriter reflog{directory, Config::load(directory)};
  const RefStore refs{directory, reflog, hooks};
  const git::ObjectId zero_id;
  git::ObjectId old_id;
  git::ObjectId new_id;
};

TEST_F(RefStoreTest, MovesABranchAndHeadWithReflogs) {
  refs.update({{"refs/heads/main", old_id, new_id}}, "sync: back");
  EXPECT_EQ(git.run({"reflog", "-1", "--format=%H %gs", "HEAD"}),
            old_id.to_hex() + " sync: back\n");
  refs.update({{"HEAD", old_id}}, "detach");
  EXPECT_EQ(refs.read_symbolic("HEAD"), std::nullopt);
  refs.set_symbolic("HEAD", "refs/heads/unborn", "switch");
  EXPECT_EQ(git.run({"symbolic-ref", "HEAD"}), "refs/heads/unborn\n");
  EXPECT_EQ(refs.resolve("HEAD"), std::nullopt);
  EXPECT_EQ(refs.resolve("../config"), std::nullopt);
}

TEST_F(RefStoreTest, ARejectedBatchChangesNothing) {
  const std::vector<std::vector<LocalRefUpdate>> batches = {
      {{"refs/heads/a", new_id}, {"refs/heads/main", old_id, old_id}},
      {{"refs/heads/a", new_id}, {"refs/heads/main", zero_id, zero_id}},
      {{"refs/heads/a", new_id}, {"refs/heads/a/b", new_id}},
      {{"refs/heads/a", new_id}, {"refs/heads/main/b", new_id}},
      {{"refs/heads", new_id}},
  };
  for (const auto& batch : batches) {
    EXPECT_THAT([&] { refs.update(batch, ""); }, ThrowsError(ErrorCode::conflict));
    EXPECT_THAT(refs.list(), testing::ElementsAre(LocalRef{"refs/heads/main", new_id}));
    git.run({"pack-refs", "--all"});
  }
}

TEST_F(RefStoreTest, SwapsARefWithADirectoryInOneBatch) {
  refs.update({{"refs/heads/a", new_id}}, "");
  refs.update({{"refs/heads/a", zero_id}, {"refs/heads/a/b/c", old_id}}, "");
  EXPECT_THAT(refs.list("refs/heads/a"),
              testing::ElementsAre(LocalRef{"refs/heads/a/b/c", old_id}));
  refs.update({{"refs/heads/a", new_id}, {"refs/heads/a/b/c", zero_id}}, "");
  EXPECT_THAT(refs.list("refs/heads/a"), testing::ElementsAre(LocalRef{"refs/heads/a", new_id}));
  expect_agreement_with_git();
}

TEST_F(RefStoreTest, LargeBatchesMergeWithTheRefsThatGitPacked) {
  git.run({"tag", "-m", "release", "v1"});
  git.run({"branch", "deleted"});
  git.run({"pack-refs", "--all"});
  git.run({"branch", "-f", "deleted", "main^"});
  git.run({"branch", "loose"});
  std::vector<LocalRefUpdate> updates = {{"refs/heads/deleted", zero_id},
                                         {"refs/heads/loose", old_id}};
  for (int index = 0; index < 500; ++index) {
    updates.push_back({fmt::format("refs/tags/v{}.0", index), old_id});
  }
  refs.update(updates, "fetch");
  EXPECT_EQ(refs.list().size(), 503);
  EXPECT_EQ(refs.resolve("refs/heads/loose"), old_id);
  EXPECT_FALSE(exists(directory.common_dir / "refs/tags/v7.0"));
  EXPECT_THAT(git.run({"show-ref", "-d", "v1"}), testing::HasSubstr(new_id.to_hex()));
  expect_agreement_with_git();
}

TEST_F(RefStoreTest, ExactlyOneOfRacingUpdatesWins) {
  std::atomic<int> success_count = 0;
  run_on_threads(8, 8, [&](size_t) {
    try {
      refs.update({{"refs/heads/main", old_id, new_id}}, "");
      ++success_count;
    } catch (const Error& error) {
      EXPECT_EQ(error.get_code(), ErrorCode::conflict);
    }
  });
  EXPECT_EQ(success_count, 1);
}

TEST_F(RefStoreTest, GitAndWeirHonourEachOthersLocks) {
  const Path path = directory.common_dir / "refs/heads/main";
  {
    LockSet locks(directory);
    locks.acquire(path);
    remove_stale_locks(directory);
    EXPECT_NE(git.try_run({"update-ref", "refs/heads/main", "main^"}).exit.code, 0);
  }
  write_file(path.string() + ".lock", "");
  EXPECT_THAT([&] { refs.update({{"refs/heads/main", old_id}}, ""); },
              ThrowsError(ErrorCode::conflict, "held by Git"));
}

TEST_F(RefStoreTest, TheLockOfAKilledProcessNeedsNoManualRemoval) {
  const Path path = directory.common_dir / "refs/heads/main";
  leave_stale_lock(path);
  expect_agreement_with_git();
  refs.update({{"refs/heads/main", old_id}}, "");

  leave_stale_lock(path);
  remove_stale_locks(directory);
  git.run({"update-ref", "refs/heads/main", new_id.to_hex(), old_id.to_hex()});
  EXPECT_TRUE(std::filesystem::is_empty(directory.get_weir_directory() / "locks"));
}

}  // namespace
}  // namespace weir::client
