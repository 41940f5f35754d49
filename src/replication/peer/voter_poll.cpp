#include "replication/peer/voter_poll.h"

#include <algorithm>
#include <utility>

namespace weir::replication {
namespace {

// A voter's thread runs when start_round() wakes it.
constexpr std::chrono::hours kIdleInterval{1};

}  // namespace

VoterPoll::Round::Round(std::vector<Member> voters, Question question)
    : voters_(std::move(voters)), question_(std::move(question)) {}

std::vector<LogPosition> VoterPoll::Round::wait_for_answers(size_t answer_count, Deadline deadline,
                                                            const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  answered_.wait_until(lock, stop_token, deadline, [&] {
    return answers_.size() >= answer_count || errors_.size() + answer_count > voters_.size();
  });
  if (answers_.size() < answer_count) {
    throw Error(ErrorCode::unavailable, "only {} of {} required voters confirmed the log: {}",
                answers_.size(), answer_count,
                errors_.empty() ? "no answer in time" : errors_.back().what());
  }
  return {answers_.begin(), answers_.begin() + static_cast<ptrdiff_t>(answer_count)};
}

size_t VoterPoll::Round::count_errors(ErrorCode code) const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::count(errors_, code, &Error::get_code);
}

void VoterPoll::Round::ask_voter(const std::string& voter_name, const std::stop_token& stop_token) {
  const auto voter = std::ranges::find(voters_, voter_name, &Member::name);
  if (voter == voters_.end()) {
    return;
  }
  try {
    const LogPosition answer = question_(*voter, stop_token);
    const std::scoped_lock lock(mutex_);
    answers_.push_back(answer);
  } catch (const std::exception& error) {
    const Error failure(to_error(error).get_code(), "voter {}: {}", voter_name, error.what());
    const std::scoped_lock lock(mutex_);
    errors_.push_back(failure);
  }
  answered_.notify_all();
}

std::shared_ptr<VoterPoll::Round> VoterPoll::start_round(const std::vector<Member>& voters,
                                                         Question question) {
  auto round = std::make_shared<Round>(voters, std::move(question));
  {
    const std::scoped_lock lock(mutex_);
    round_ = round;
  }
  std::erase_if(tasks_by_voter_name_, [&](const auto& task) {
    return std::ranges::count(voters, task.first, &Member::name) == 0;
  });
  for (const Member& voter : voters) {
    const auto ask_once = [this, name = voter.name, last_round = std::shared_ptr<Round>()](
                              const std::stop_token& stop_token) mutable {
      if (const std::shared_ptr<Round> newest = get_round();
          std::exchange(last_round, newest) != newest) {
        newest->ask_voter(name, stop_token);
      }
    };
    tasks_by_voter_name_.try_emplace(voter.name, "voter poll", kIdleInterval, ask_once)
        .first->second.wake();
  }
  return round;
}

std::shared_ptr<VoterPoll::Round> VoterPoll::get_round() const {
  const std::scoped_lock lock(mutex_);
  return round_;
}

}  // namespace weir::replication
