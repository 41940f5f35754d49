// A seed that its parser rejects would leave the fuzzer at the first check of the format.

#include <gtest/gtest.h>

#include "fuzz_target.h"

namespace weir::fuzz {
namespace {

TEST(FuzzTargets, AcceptTheirSeeds) {
  for (const FuzzTarget& target : list_all_targets()) {
    EXPECT_FALSE(target.seeds.empty()) << target.name;
    for (const Bytes& seed : target.seeds) {
      EXPECT_NO_THROW(target.run(seed)) << target.name;
    }
  }
}

}  // namespace
}  // namespace weir::fuzz
