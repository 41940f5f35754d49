#include "platform/machine_load.h"

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

namespace weir {
namespace {

TEST(MachineLoad, IsZeroWithoutAFreeDescriptor) {
  EXPECT_GT(count_runnable_threads(), 0);
  rlimit limit{};
  ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &limit), 0);
  const absl::Cleanup restore_limit = [&] { ::setrlimit(RLIMIT_NOFILE, &limit); };
  const rlimit no_descriptors{0, limit.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &no_descriptors), 0);
  EXPECT_EQ(count_runnable_threads(), 0);
}

}  // namespace
}  // namespace weir
