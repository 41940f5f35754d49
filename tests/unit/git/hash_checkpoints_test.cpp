#include "git/hash_checkpoints.h"

#include <gtest/gtest.h>

#include <random>

namespace weir::git {
namespace {

TEST(HashCheckpointsTest, EachVersionGetsItsOwnId) {
  for (const HashAlgorithm algorithm : {HashAlgorithm::sha1, HashAlgorithm::sha256}) {
    std::mt19937 random(1);
    Bytes base;
    HashCheckpoints base_checkpoints;
    for (int version = 0; version < 2000; ++version) {
      Bytes content = base;
      if (content.empty() || random() % 8 == 0) {
        content.resize((random() % 6 * kKibibyte) + (random() % 3));  // Around a stride's end.
      } else if (random() % 8 != 0) {
        ++content[random() % content.size()];
      }
      HashCheckpoints checkpoints;
      ASSERT_EQ(checkpoints.hash_tree(algorithm, content, base_checkpoints, base),
                hash_object(algorithm, ObjectType::tree, content));
      base = std::move(content);
      base_checkpoints = std::move(checkpoints);
    }
  }
}

}  // namespace
}  // namespace weir::git
