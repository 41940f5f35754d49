// The threads around the log, over in-memory logs that can differ between the voters.

#include "replication/peer/majority_log.h"

#include "replication/log/appender.h"
#include "replication/log/log_follower.h"
#include "replication/log/read_barrier.h"
#include "replication/model/format_level.h"
#include "replication/test_cluster.h"
#include "replication/test_values.h"

namespace weir::replication {
namespace {

constexpr Milliseconds kAttemptTimeout{1'000};
// For a call that is expected to time out.
constexpr Milliseconds kShortTimeout{300};

class MemoryLog final : public Log {
 public:
  void append(ByteView entry, Deadline /*deadline*/,
              const std::stop_token& /*stop_token*/) override {
    throw_injected_failure(append_failure_count);
    const std::scoped_lock lock(mutex_);
    entries_.emplace_back(entry);
  }

  LogPosition read_head(Deadline /*deadline*/, const std::stop_token& /*stop_token*/) override {
    throw_injected_failure(read_failure_count);
    const std::scoped_lock lock(mutex_);
    return {entries_.size() + next_head_excess.exchange(0),
            entries_.empty() ? 0 : compute_checksum(entries_.back())};
  }

  void follow(const LogPosition& position, EntryVisitor visitor,
              const std::stop_token& stop_token) override {
    throw_injected_failure(follow_failure_count);
    const uint64_t generation = generation_;
    for (size_t index = position.sequence;
         sleep_unless_stopped(stop_token, Milliseconds(2)) && generation == generation_;) {
      std::unique_lock lock(mutex_);
      const std::vector<Bytes> entries(
          entries_.begin() + static_cast<ptrdiff_t>(std::min(index, entries_.size())),
          entries_.end());
      lock.unlock();
      if (!entries.empty()) {
        visitor(entries);
        index += entries.size();
      }
    }
  }

  // Also ends the running follow(), as the replacement of a member does.
  void replace_entries(std::vector<Bytes> entries) {
    const std::scoped_lock lock(mutex_);
    entries_ = std::move(entries);
    ++generation_;
  }

  std::atomic<Sequence> next_head_excess = 0;  // Added to the sequence of the next head only.
  // How many further calls throw std::bad_alloc.
  std::atomic<int> append_failure_count = 0;
  std::atomic<int> read_failure_count = 0;
  std::atomic<int> follow_failure_count = 0;

 private:
  static void throw_injected_failure(std::atomic<int>& failure_count) {
    if (failure_count-- > 0) {
      throw std::bad_alloc();
    }
  }

  std::mutex mutex_;
  std::vector<Bytes> entries_;
  std::atomic<uint64_t> generation_ = 0;
};

// Distinct numbers give distinct entries.
std::vector<Bytes> make_entries(const std::vector<uint64_t>& numbers) {
  std::vector<Bytes> entries;
  entries.reserve(numbers.size());
  for (const uint64_t number : numbers) {
    entries.push_back(encode_entry(number, {}));
  }
  return entries;
}

struct Voter {
  void handle_call(net::Request& request, net::Response& response) {
    const Bytes body = request.read_body(kMebibyte);
    if (!is_started || lacks_routes) {
      throw Error(is_started ? ErrorCode::not_found : ErrorCode::unavailable, "no route");
    }
    Bytes answer;
    if (request.path == ReadMemberHeadCall::kPath) {
      answer = serialize(member_log.read_head(Deadline::max(), {}));
    } else {
      log->confirm_entries(deserialize<ConfirmEntriesCall>(unwrap_envelope(body, "call")).entries);
    }
    response.send(net::kBinaryContentType, wrap_in_envelope(answer));
  }

  void start() {
    const auto update_marker = [this] {
      if (!has_marker) {
        throw Error(ErrorCode::unavailable, "no marker");
      }
    };
    peers.emplace(options, state);
    position_file.emplace(options, state);
    log.emplace(options.self.name, member_log, state, *peers, *position_file,
                MajorityLog::Callbacks{update_marker, [this] { is_reported = true; }});
    barrier.emplace(*log, state, kAttemptTimeout);
    follower.emplace(*log, state, LogFollower::Callbacks{.offer_state = [](const StatePtr&) {}});
    is_started = true;
  }

  LogPosition read_position(Milliseconds timeout = kTestTimeout) {
    return barrier->read_current_state(get_deadline_after(timeout))->get_position();
  }

  ReplicaOptions options;
  MemoryLog member_log;
  AppliedState state{State(), 100};
  std::atomic<bool> is_started = false;
  std::atomic<bool> lacks_routes = false;
  std::atomic<bool> has_marker = true;
  std::atomic<bool> is_reported = false;
  std::optional<VoterClient> peers;
  std::optional<PositionFile> position_file;
  std::optional<MajorityLog> log;
  std::optional<ReadBarrier> barrier;
  std::optional<LogFollower> follower;
  net::HttpServer server{{.address = {"127.0.0.1", 0}}, std::bind_front(&Voter::handle_call, this)};
};

class MajorityLogTest : public testing::Test {
 protected:
  // The log of `voters[0]` has `first_numbers`, and the other two have `other_numbers`.
  void start_voters(const std::vector<uint64_t>& first_numbers,
                    const std::vector<uint64_t>& other_numbers) {
    std::vector<Member> members;
    for (Voter& voter : voters) {
      voter.member_log.replace_entries(
          make_entries(members.empty() ? first_numbers : other_numbers));
      voter.options.self = {.name = fmt::format("voter{}", members.size()),
                            .url = fmt::format("http://127.0.0.1:{}", voter.server.get_port())};
      members.push_back(voter.options.self);
    }
    for (Voter& voter : voters) {
      voter.options.initial_voters = members;
      voter.start();
    }
  }

  std::array<Voter, 3> voters;
};

class DivergedVoterTest : public MajorityLogTest,
                          public testing::WithParamInterface<std::vector<uint64_t>> {};

TEST_P(DivergedVoterTest, AnswersNothingUntilItsMemberIsReplaced) {
  start_voters(GetParam(), {1, 2, 3});
  wait_until([&] { return voters[0].is_reported.load(); }, "the divergence is reported");
  EXPECT_THAT([&] { voters[0].read_position(kShortTimeout); }, ThrowsError(ErrorCode::unavailable));
  EXPECT_LE(voters[0].state.get()->get_position().sequence, 2);

  voters[0].member_log.replace_entries(make_entries({1, 2, 3}));
  for (Voter& voter : voters) {
    EXPECT_EQ(voter.read_position(), (LogPosition{3, compute_checksum(encode_entry(3, {}))}));
  }
  EXPECT_FALSE(voters[1].is_reported || voters[2].is_reported);
}

// An omitted last entry, an omitted middle one, an added last one, and an equal head.
INSTANTIATE_TEST_SUITE_P(Logs, DivergedVoterTest,
                         testing::Values(std::vector<uint64_t>{1, 2}, std::vector<uint64_t>{1, 3},
                                         std::vector<uint64_t>{1, 2, 3, 4},
                                         std::vector<uint64_t>{1, 9, 3}));

TEST_F(MajorityLogTest, PublishesOnlyOnceAMajorityHasWrittenItsMarkers) {
  voters[1].has_marker = false;
  voters[2].has_marker = false;
  start_voters({1}, {1});
  for (Voter& voter : voters) {
    EXPECT_THAT([&] { voter.read_position(kShortTimeout); }, ThrowsError(ErrorCode::unavailable));
    EXPECT_THAT(voter.state.get_entries_after({}), testing::IsEmpty());
  }
  voters[1].has_marker = true;
  EXPECT_EQ(voters[2].read_position().sequence, 1);
}

TEST_F(MajorityLogTest, CountsNoAbsentRouteAsAgreement) {
  start_voters({}, {});
  const Bytes entry = encode_entry(1, split_request({}, encode_command(RaiseFormatLevel{4})));
  for (Voter& voter : voters) {
    voter.member_log.append(entry, Deadline::max(), {});
  }
  ASSERT_EQ(voters[0].read_position().sequence, 1);
  voters[1].lacks_routes = true;
  voters[2].lacks_routes = true;
  EXPECT_THAT([&] { voters[0].read_position(kShortTimeout); }, ThrowsError(ErrorCode::unavailable));
  voters[0].member_log.append(encode_entry(2, {}), Deadline::max(), {});
  const StatePtr state = voters[0].state.wait_for(2, get_deadline_after(kShortTimeout));
  EXPECT_EQ(state->get_position().sequence, 1);
}

TEST(LogThreads, ContinueAfterAFailedAllocation) {
  MemoryLog log;
  log.append_failure_count = 2;
  log.read_failure_count = 2;
  log.follow_failure_count = 2;
  AppliedState state(State(), 0);
  const LogFollower follower(log, state,
                             {.offer_state = std::bind_front(&AppliedState::publish, &state)});
  ReadBarrier barrier(log, state, kAttemptTimeout);
  Appender appender(log, kAttemptTimeout);
  const auto request = std::make_shared<const Appender::Request>(
      split_request({}, encode_command(CreateRepository{"game"})));
  appender.enqueue(request);
  state.wait_for(1, get_deadline_after(kTestTimeout));
  EXPECT_TRUE(
      find_repository(*barrier.read_current_state(get_deadline_after(kTestTimeout)), "game"));
}

TEST(LogThreads, BarrierGivesUpAHeadThatTheLogNeverReaches) {
  MemoryLog log;
  log.next_head_excess = 5;
  const AppliedState state(State(), 0);
  ReadBarrier barrier(log, state, kAttemptTimeout);
  EXPECT_EQ(barrier.read_current_state(get_deadline_after(kTestTimeout))->get_position().sequence,
            0);
}

// The log stays damaged, as it does when a new member copies the leader's damaged database.
TEST(LogThreads, FollowerPassesADamagedEntryWithASnapshot) {
  std::vector<Bytes> entries = make_entries({1, 2, 3});
  State snapshot;
  apply_entry(snapshot, entries[0]);
  apply_entry(snapshot, entries[1]);
  entries[1].back() ^= 1;
  MemoryLog log;
  log.replace_entries(entries);
  AppliedState state(State(), 0);
  std::atomic<int> report_count = 0;
  const LogFollower follower(log, state,
                             {.offer_state = std::bind_front(&AppliedState::publish, &state),
                              .fetch_snapshot = [&](const std::stop_token&) { return snapshot; },
                              .report_corruption = [&] { ++report_count; }});
  EXPECT_EQ(state.wait_for(3, get_deadline_after(kTestTimeout))->get_position().sequence, 3);
  EXPECT_EQ(report_count, 1);
}

}  // namespace
}  // namespace weir::replication
