#include "replication/peer/remote_log.h"

#include "platform/random.h"

namespace weir::replication {
namespace {

// Time for a megabyte of entries on a slow link, on top of the long poll.
constexpr std::chrono::seconds kEntryTransferTimeout{10};
constexpr Milliseconds kInitialLagTimeout{500};
// A later answer may be due to the edge's own link, where a new selection would only restart the
// transfer of entries.
constexpr Milliseconds kMaxPromptLatency{300};
// How long a voter that has reported a head may take for the next, before hedging replaces it.
constexpr Milliseconds kMaxHeadDelay{1'000};
// Longer than kEntryPollTimeout, after which a live voter answers even without entries.
constexpr Milliseconds kInitialSilenceTimeout{2'000};

}  // namespace

// A random first voter spreads the edges over the voters.
RemoteLog::RemoteLog(VoterClient& peers, const SlowVoterMonitor& monitor)
    : peers_(peers),
      monitor_(monitor),
      lag_timeout_(kInitialLagTimeout),
      silence_timeout_(kInitialSilenceTimeout),
      selection_(generate_nonce()) {}

template <typename Call>
typename Call::Response RemoteLog::call_selected_voter(const Call& call, Deadline deadline,
                                                       const std::stop_token& stop_token) {
  const std::vector<Member> voters = peers_.list_other_voters();
  std::unique_lock lock(mutex_);
  const uint64_t selection = selection_;
  std::stop_source selection_ended = selection_ended_;
  // A voter without a quorum answers a poll for entries too.
  constexpr bool kIsHeadCall = std::is_same_v<Call, ReadHeadCall>;
  if (kIsHeadCall) {
    replaceable_time_ = std::min(replaceable_time_, get_deadline_after(kMaxHeadDelay));
  }
  lock.unlock();

  const Member& voter = voters[selection % voters.size()];
  if (monitor_.is_slow(voter.name)) {
    end_selection(selection);
    throw Error(ErrorCode::unavailable, "voter {} is slow", voter.name);
  }
  const std::stop_callback forward_stop(stop_token, [&] { selection_ended.request_stop(); });
  try {
    auto response = peers_.call(voter, call, deadline, selection_ended.get_token(), [&] {
      if (!kIsHeadCall) {
        entry_progress_time_ = Clock::now();
      }
    });
    const std::scoped_lock answer_lock(mutex_);
    if (kIsHeadCall && selection_ == selection) {
      replaceable_time_ = Deadline::max();
    }
    return response;
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::expired) {
      end_selection(selection);
    }
    throw;
  }
}

void RemoteLog::end_selection(uint64_t selection) {
  std::unique_lock lock(mutex_);
  if (selection_ == selection) {
    replaceable_time_ = Deadline::min();
    advance_selection(1, lock);
  }
}

void RemoteLog::advance_selection(uint64_t step_count, std::unique_lock<std::mutex>& lock) {
  selection_ += step_count;
  entry_progress_time_ = Clock::now();
  std::stop_source ended = std::exchange(selection_ended_, {});
  lock.unlock();
  ended.request_stop();
}

void RemoteLog::select_voter(size_t voter_index, size_t voter_count) {
  std::unique_lock lock(mutex_);
  const uint64_t step_count =
      (voter_index + voter_count - (selection_ % voter_count)) % voter_count;
  if (step_count == 0) {
    return;
  }
  // read_head() asks for no further head while it waits for the entries.
  if (Clock::now() < replaceable_time_) {
    if (Clock::now() < entry_progress_time_.load() + silence_timeout_) {
      return;
    }
    silence_timeout_ = std::min<Milliseconds>(2 * silence_timeout_, kEntryTransferTimeout);
  }
  replaceable_time_ = Deadline::max();
  advance_selection(step_count, lock);
}

void RemoteLog::append(ByteView /*entry*/, Deadline /*deadline*/,
                       const std::stop_token& /*stop_token*/) {
  throw Error(ErrorCode::permission_denied, "an edge cannot append to the log");
}

LogPosition RemoteLog::read_head(Deadline deadline, const std::stop_token& stop_token) {
  const LogPosition head = call_selected_voter(ReadHeadCall{}, deadline, stop_token);
  std::unique_lock lock(mutex_);
  const uint64_t selection = selection_;
  if (advanced_.wait_for(lock, stop_token, lag_timeout_,
                         [&] { return followed_sequence_ >= head.sequence; })) {
    lag_timeout_ = kInitialLagTimeout;
    silence_timeout_ = kInitialSilenceTimeout;
  } else {
    lag_timeout_ = std::min<Milliseconds>(2 * lag_timeout_, kEntryTransferTimeout);
    lock.unlock();
    end_selection(selection);
  }
  return head;
}

LogPosition RemoteLog::read_head_hedged(Deadline deadline, const std::stop_token& stop_token) {
  const std::vector<Member> voters = peers_.list_other_voters();
  const auto ask_voter = [this, voters, deadline,
                          prompt_deadline = get_deadline_after(kMaxPromptLatency),
                          has_answer = std::make_shared<std::atomic<bool>>()](
                             const Member& voter, const std::stop_token& token) {
    const LogPosition head = peers_.call(voter, ReadHeadCall{}, deadline, token);
    if (!has_answer->exchange(true) && Clock::now() < prompt_deadline) {
      select_voter(std::ranges::find(voters, voter.name, &Member::name) - voters.begin(),
                   voters.size());
    }
    return head;
  };
  return hedge_poll_.start_round(voters, ask_voter)
      ->wait_for_answers(1, deadline, stop_token)
      .front();
}

void RemoteLog::follow(const LogPosition& position, EntryVisitor visitor,
                       const std::stop_token& stop_token) {
  {
    const std::scoped_lock lock(mutex_);
    followed_sequence_ = position.sequence;
  }
  advanced_.notify_all();
  const Deadline deadline = get_deadline_after(kEntryPollTimeout + kEntryTransferTimeout);
  const std::vector<Bytes> entries =
      call_selected_voter(ReadEntriesCall{position}, deadline, stop_token);
  if (!entries.empty()) {
    visitor(entries);
  }
}

}  // namespace weir::replication
