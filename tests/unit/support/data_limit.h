// For tests of what counts against RLIMIT_DATA, and of failed allocations.

#pragma once

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <fstream>
#include <string>

#include "util/bytes.h"

namespace weir {

#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
inline constexpr bool kIsSanitized = true;
#elif defined(__has_feature)
inline constexpr bool kIsSanitized =
    __has_feature(address_sanitizer) || __has_feature(thread_sanitizer);
#else
inline constexpr bool kIsSanitized = false;
#endif

class DataLimitTest : public testing::Test {
  void SetUp() override {
    if (kIsSanitized) {
      GTEST_SKIP() << "a sanitizer's shadow memory counts as data";
    }
  }
};

// Returns what counts against RLIMIT_DATA.
inline uint64_t read_data_bytes() {
  std::ifstream status("/proc/self/status");
  for (std::string word; status >> word && word != "VmData:";) {
  }
  uint64_t kibibytes = 0;
  status >> kibibytes;
  return kibibytes * kKibibyte;
}

// Lowers the soft limit to the present use plus `free_bytes`, until it is destroyed.
class ScopedDataLimit {
 public:
  explicit ScopedDataLimit(uint64_t free_bytes) {
    ::getrlimit(RLIMIT_DATA, &original_);
    const rlimit lowered{read_data_bytes() + free_bytes, original_.rlim_max};
    ::setrlimit(RLIMIT_DATA, &lowered);
  }
  ScopedDataLimit(ScopedDataLimit&&) = delete;
  ~ScopedDataLimit() { ::setrlimit(RLIMIT_DATA, &original_); }

 private:
  rlimit original_{};
};

}  // namespace weir
