#include "replication/log/read_barrier.h"

#include <gtest/gtest.h>

#include "util/retry.h"

namespace weir::replication {
namespace {

constexpr Milliseconds kAttemptTimeout{30};

// Each read of the head returns a later sequence. It fails if `read_latency` exceeds its deadline.
class SlowLog final : public Log {
 public:
  void append(ByteView /*entry*/, Deadline /*deadline*/,
              const std::stop_token& /*stop_token*/) override {}
  void follow(const LogPosition& /*position*/, EntryVisitor /*visitor*/,
              const std::stop_token& /*stop_token*/) override {}

  bool can_hedge_reads() const override { return true; }
  LogPosition read_head(Deadline deadline, const std::stop_token& stop_token) override {
    const LogPosition head{++last_sequence, 1};
    const Deadline answer_time = get_deadline_after(read_latency);
    sleep_unless_stopped(stop_token, std::min(answer_time, deadline) - Clock::now());
    if (answer_time > deadline) {
      throw Error(ErrorCode::unavailable, "the request timed out");
    }
    return head;
  }

  Milliseconds read_latency{0};
  std::atomic<Sequence> last_sequence = 0;
};

TEST(ReadBarrier, AcceptsAnAnswerThatIsLaterThanEveryAttemptTimeout) {
  SlowLog log;
  log.read_latency = 12 * kAttemptTimeout;
  const AppliedState applied_state(State(), 0);
  ReadBarrier barrier(log, applied_state, kAttemptTimeout);

  for (int call_index = 0; call_index < 4; ++call_index) {
    const Sequence earlier_sequence = log.last_sequence;
    EXPECT_GT(barrier.wait_for_head(get_deadline_after(std::chrono::seconds(20))),
              earlier_sequence);
  }
}

}  // namespace
}  // namespace weir::replication
