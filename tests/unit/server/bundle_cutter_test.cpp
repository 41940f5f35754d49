#include "server/bundles/bundle_cutter.h"

#include <gmock/gmock.h>

#include <random>
#include <set>

#include "server/bundles/piece_key.h"
#include "support/error_matchers.h"
#include "support/object_fixture.h"
#include "wire/protocol.h"

namespace weir::server {
namespace {

using BlobPairs = std::multiset<std::pair<git::ObjectId, git::ObjectId>>;

class BundleCutterTest : public testing::Test {
 protected:
  // Cuts the bundle, and checks its pieces and excluded blobs against the two lists of files.
  wire::BundlePlan check_bundle(const ObjectFixture::Files& base,
                                const ObjectFixture::Files& target,
                                const git::SparseProfile& profile = {}) {
    BlobPairs expected;
    std::set<git::ObjectId> expected_excluded;
    for (const auto& [path, content] : target) {
      const auto previous = base.find(path);
      if (!profile.includes_file(path) || (previous != base.end() && previous->second == content)) {
        continue;
      }
      if (content.size() > wire::kMaxBundledBlobBytes) {
        expected_excluded.insert(objects_.add_blob(content));
      } else {
        expected.emplace(objects_.add_blob(content), previous == base.end()
                                                         ? git::ObjectId()
                                                         : objects_.add_blob(previous->second));
      }
    }
    const TreePair trees{objects_.add_tree(base), objects_.add_tree(target)};
    const storage::ObjectReader reader = objects_.open_reader();
    TreeDiffer differ(1, reader, diffs_);
    wire::BundlePlan plan = cut_bundle(differ, trees, profile);

    BlobPairs actual;
    for (const wire::BundlePiece& piece : plan.pieces) {
      EXPECT_LE(piece.key.size(), wire::kMaxSliceKeyBytes);
      const auto blobs = PieceKey::decode(kAlgorithm, piece.key).list_blobs(reader, differ);
      EXPECT_EQ(blobs.size(), piece.blob_count);
      for (const ChangedBlob& blob : blobs) {
        actual.emplace(blob.id, blob.base_id);
      }
    }
    EXPECT_EQ(actual, expected);
    std::set<git::ObjectId> excluded;
    for (const wire::LargeBlob& blob : plan.excluded_blobs) {
      EXPECT_TRUE(excluded.insert(blob.id).second);
    }
    EXPECT_EQ(excluded, expected_excluded);
    return plan;
  }

  static constexpr git::HashAlgorithm kAlgorithm = git::HashAlgorithm::sha1;
  ObjectFixture objects_;
  DiffCache diffs_{64 * kMebibyte};
};

TEST_F(BundleCutterTest, ThePiecesOfRandomChangesHoldExactlyTheSelectedBlobs) {
  std::minstd_rand random(1);
  for (int round = 0; round < 12; ++round) {
    std::array<ObjectFixture::Files, 2> trees;
    for (int index = 0; index < 600; ++index) {
      std::string path;
      for (size_t depth = random() % 5; depth > 0; --depth) {
        path += fmt::format("d{}/", random() % 4);
      }
      path += fmt::format("f{}", random() % 8);
      const size_t size = random() % 8 == 0 ? random() % 4 * 100 * kKibibyte : 10;
      for (ObjectFixture::Files& files : trees) {
        if (random() % 4 != 0) {
          files[path] = Bytes(size, 'x') + std::to_string(random() % 3);
        }
      }
    }
    const auto profile = git::SparseProfile::from_directories(
        round % 2 == 0 ? std::vector<std::string>{""}
                       : std::vector<std::string>{"d0", "d1/d2", "d3/d0/d1"});
    EXPECT_FALSE(check_bundle(trees[0], trees[1], profile).pieces.empty());
  }
}

TEST_F(BundleCutterTest, ASmallChangeOfManyDirectoriesIsOnePieceWithOnePart) {
  ObjectFixture::Files files;
  for (int index = 0; index < 500; ++index) {
    files[fmt::format("a{}/b{}/file", index % 20, index)] = std::to_string(index);
  }
  const wire::BundlePlan plan = check_bundle({}, files);
  ASSERT_EQ(plan.pieces.size(), 1);
  const PieceKey key = PieceKey::decode(kAlgorithm, plan.pieces.front().key);
  EXPECT_EQ(std::get<SliceKey>(key.source).parts.size(), 1);
}

TEST_F(BundleCutterTest, AProfileOfScatteredDirectoriesIsCutAtTheLimitOfAKey) {
  ObjectFixture::Files files;
  std::vector<std::string> directories;
  for (size_t index = 0; index < 2 * SliceKey::kMaxPartCount; ++index) {
    files[directories.emplace_back(fmt::format("a{}/used", index)) + "/file"] =
        std::to_string(index);
    files[fmt::format("a{}/unused/file", index)] = "unused";
  }
  EXPECT_EQ(
      check_bundle({}, files, git::SparseProfile::from_directories(directories)).pieces.size(), 2);
}

TEST_F(BundleCutterTest, ProfilesAndTargetsShareThePiecesOfALargeDirectory) {
  ObjectFixture::Files files = {{"readme", "1"}};
  for (int index = 0; index < 330; ++index) {
    files[fmt::format("area{}/{}", index % 3, index)] = fmt::format("{:100000}", index);
  }
  const wire::BundlePlan whole = check_bundle({}, files);
  files["area0/new"] = files["readme"] = "2";
  const wire::BundlePlan cone =
      check_bundle({}, files, git::SparseProfile::from_directories({"area1"}));
  ASSERT_EQ(cone.pieces.size(), 3);
  EXPECT_THAT(whole.pieces, testing::IsSupersetOf({cone.pieces[0], cone.pieces[1]}));
  EXPECT_EQ(cone.pieces[2].blob_count, 1);
}

TEST_F(BundleCutterTest, APrefetchCachesTheDiffsOfTheProfileWithinItsLimit) {
  constexpr size_t kDirectoryCount = 300;
  ObjectFixture::Files files{{"excluded/file", "excluded"}};
  std::vector<git::ObjectId> leaves;
  for (size_t index = 0; index < kDirectoryCount; ++index) {
    files[fmt::format("top/included/{}/file", index)] = std::to_string(index);
    leaves.push_back(objects_.add_tree({{"file", std::to_string(index)}}));
  }
  leaves.push_back(objects_.add_tree({{"file", "excluded"}}));
  const TreePair trees{git::ObjectId(kAlgorithm), objects_.add_tree(files)};
  const storage::ObjectReader reader = objects_.open_reader();
  const auto count_prefetched_leaves = [&](uint64_t cache_bytes,
                                           const git::SparseProfile& profile) {
    DiffCache cache(cache_bytes);
    TreeDiffer(1, reader, cache).prefetch_diffs(trees, profile);
    return static_cast<size_t>(std::ranges::count_if(leaves, [&](const git::ObjectId& leaf) {
      return cache.diffs.find({1, {trees.base, leaf}}) != nullptr;
    }));
  };

  EXPECT_EQ(count_prefetched_leaves(64 * kMebibyte, {}), kDirectoryCount + 1);
  EXPECT_EQ(count_prefetched_leaves(64 * kMebibyte,
                                    git::SparseProfile::from_directories({"top/included"})),
            kDirectoryCount);
  // The diff of "top/included" exceeds a quarter of this cache, so only "excluded" is reached.
  EXPECT_EQ(count_prefetched_leaves(64 * kKibibyte, {}), 1);
}

TEST_F(BundleCutterTest, AKeyForMoreThanOnePieceIsRefused) {
  ObjectFixture::Files files;
  for (int index = 0; index < 70; ++index) {
    files[std::to_string(index)] = Bytes(wire::kMaxBundledBlobBytes, static_cast<char>(index));
  }
  EXPECT_EQ(check_bundle({}, files).pieces.size(), 3);
  const PieceKey key{SliceKey{.parts = {{{{}, objects_.add_tree(files)}, 0, files.size()}}}};
  const storage::ObjectReader reader = objects_.open_reader();
  TreeDiffer differ(1, reader, diffs_);
  EXPECT_THAT([&] { key.list_blobs(reader, differ); }, ThrowsError(ErrorCode::limit_exceeded));
}

}  // namespace
}  // namespace weir::server
