#include "wire/bundles.h"

#include <gmock/gmock.h>

#include "git/hasher.h"
#include "support/error_matchers.h"

namespace weir::wire {
namespace {

git::ObjectId make_id(ByteView content, git::HashAlgorithm algorithm = git::HashAlgorithm::sha256) {
  return git::hash_object(algorithm, git::ObjectType::blob, content);
}

TEST(BundleMessagesTest, ARequestKeepsItsFieldsAndItsUnsetCommits) {
  BundleRequest request{.checkout = {.target_tree = make_id("tree"), .cone_directories = {{"a"}}}};
  EXPECT_EQ(BundleRequest::decode(request.encode()), request);
  request.base_commit = make_id("base");
  request.target_commit = make_id("target");
  request.max_blob_count = 5;
  request.selects_trees = true;
  request.max_inlined_bytes = 9;
  EXPECT_EQ(BundleRequest::decode(request.encode()), request);
}

TEST(BundleMessagesTest, ACommitOfAnotherAlgorithmIsInvalid) {
  const BundleRequest request{.checkout = {.target_tree = make_id("tree")},
                              .target_commit = make_id("target", git::HashAlgorithm::sha1)};
  EXPECT_THAT([&] { BundleRequest::decode(request.encode()); },
              ThrowsError(ErrorCode::invalid_input));
}

TEST(BundleMessagesTest, EveryChangedByteOfAPlanIsCorruption) {
  const BundlePlan plan{.pieces = {{"key", 2, 300, "records", 4, 50, 6}, {"other key", 1, 5}},
                        .excluded_blobs = {{make_id("large"), kMebibyte}},
                        .root_tree = make_id("root")};
  const Bytes message = plan.encode();
  EXPECT_EQ(BundlePlan::decode(message), plan);
  for (size_t index = 0; index < message.size(); ++index) {
    Bytes damaged = message;
    damaged[index] ^= 1;
    EXPECT_THAT([&] { BundlePlan::decode(damaged); }, ThrowsError(ErrorCode::corruption)) << index;
  }
}

}  // namespace
}  // namespace weir::wire
