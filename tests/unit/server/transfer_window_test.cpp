#include "server/http/transfer_window.h"

#include <gtest/gtest.h>

#include <random>

namespace weir::server {
namespace {

using namespace std::chrono_literals;

// A node whose link carries as much as `saturating_count` clients can receive.
class TransferWindowTest : public testing::Test {
 protected:
  static constexpr size_t kMinCount = 16;
  static constexpr size_t kMaxCount = 1024;
  static constexpr Milliseconds kInterval{100};

  struct Outcome {
    double link_share = 0;
    double mean_count = 0;
  };

  // Without `do_responses_end`, the running count never falls.
  Outcome simulate(Milliseconds duration, size_t saturating_count, bool do_responses_end = true) {
    const int64_t step_count = duration / kInterval;
    Outcome outcome;
    for (int64_t step = 0; step < step_count; ++step) {
      const double share = std::min(1.0, 1.0 * sample_.running_count / saturating_count);
      sample_.time += kInterval;
      sample_.sent_bytes += static_cast<uint64_t>(1e8 * share * noise_(random_));
      const size_t limit = window_.update(sample_);
      sample_.running_count = do_responses_end ? limit : std::max(limit, sample_.running_count);
      sample_.has_waiters = request_count_ > sample_.running_count;
      sample_.running_count = std::min(sample_.running_count, request_count_);
      outcome.link_share += share / step_count;
      outcome.mean_count += 1.0 * sample_.running_count / step_count;
    }
    return outcome;
  }

  TransferWindow window_{kMinCount, kMaxCount};
  TransferWindow::Sample sample_{.running_count = kMinCount, .has_waiters = true};
  size_t request_count_ = SIZE_MAX;  // Running or waiting.
  std::mt19937 random_{1};
  std::uniform_real_distribution<double> noise_{0.85, 1.15};
};

TEST_F(TransferWindowTest, StaysSmallWhileAFewClientsFillTheLink) {
  EXPECT_LT(simulate(5min, /*saturating_count=*/2).mean_count, 1.5 * kMinCount);
}

TEST_F(TransferWindowTest, GrowsUntilSlowClientsFillTheLinkAndShrinksAfterThem) {
  simulate(5s, /*saturating_count=*/300);
  const Outcome slow_clients = simulate(1min, /*saturating_count=*/300);
  EXPECT_GT(slow_clients.link_share, 0.9);
  EXPECT_LT(slow_clients.mean_count, 450);
  simulate(20s, /*saturating_count=*/2);
  EXPECT_LT(simulate(10s, /*saturating_count=*/2).mean_count, 1.5 * kMinCount);
}

TEST_F(TransferWindowTest, ShrinksAlthoughItHasAdmittedEveryRequest) {
  request_count_ = 200;
  simulate(10s, /*saturating_count=*/300);
  simulate(20s, /*saturating_count=*/2);
  EXPECT_LT(simulate(10s, /*saturating_count=*/2).mean_count, 1.5 * kMinCount);
}

TEST_F(TransferWindowTest, ResponsesThatDoNotEndLetAFewOthersPass) {
  simulate(5s, /*saturating_count=*/2, /*do_responses_end=*/false);
  const size_t initial_count = sample_.running_count;
  simulate(10s, /*saturating_count=*/2, /*do_responses_end=*/false);
  EXPECT_GT(sample_.running_count, initial_count);
  EXPECT_LT(sample_.running_count, 2 * initial_count);
}

TEST_F(TransferWindowTest, KeepsItsBounds) {
  EXPECT_LE(simulate(1min, /*saturating_count=*/100'000).mean_count, kMaxCount);
  sample_.has_waiters = false;
  sample_.running_count = 0;
  size_t limit = 0;
  for (int step = 0; step < 200; ++step) {
    sample_.time += kInterval;
    limit = window_.update(sample_);
  }
  EXPECT_EQ(limit, kMinCount);
}

}  // namespace
}  // namespace weir::server
