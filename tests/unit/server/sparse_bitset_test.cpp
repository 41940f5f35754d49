#include "server/diff/sparse_bitset.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace weir::server {
namespace {

TEST(SparseBitsetTest, BehavesAsASet) {
  std::minstd_rand random(1);
  SparseBitset bitset;
  std::set<uint32_t> expected;
  for (int step = 0; step < 100'000; ++step) {
    const auto value = static_cast<uint32_t>(random() >> (4 + random() % 24));
    ASSERT_EQ(bitset.contains(value), expected.contains(value)) << value;
    ASSERT_EQ(bitset.insert(value), expected.insert(value).second) << value;
  }
  EXPECT_FALSE(bitset.contains(UINT32_MAX));
}

}  // namespace
}  // namespace weir::server
