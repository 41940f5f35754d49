#pragma once

#include <map>

#include "platform/threads.h"
#include "replication/model/members.h"

namespace weir::replication {

// Puts one question to several voters and waits only for as many answers as it needs. Each voter
// has a thread, so a slow voter's call runs to its end and keeps its connection. That voter then
// continues with the newest round. One thread at a time may call start_round().
class VoterPoll {
 public:
  // It may run after its round has been abandoned, so it must capture no local by reference.
  using Question = std::function<LogPosition(const Member&, const std::stop_token&)>;

  // Thread-safe.
  class Round {
   public:
    Round(std::vector<Member> voters, Question question);

    // Returns the first `answer_count` answers. Throws unavailable at `deadline`, upon a stop
    // request, or once too many voters have failed.
    std::vector<LogPosition> wait_for_answers(size_t answer_count, Deadline deadline,
                                              const std::stop_token& stop_token);
    size_t count_errors(ErrorCode code) const;
    // Does nothing unless the round has a voter named `voter_name`.
    void ask_voter(const std::string& voter_name, const std::stop_token& stop_token);

   private:
    const std::vector<Member> voters_;
    const Question question_;
    mutable std::mutex mutex_;
    std::condition_variable_any answered_;
    std::vector<LogPosition> answers_;
    std::vector<Error> errors_;
  };

  std::shared_ptr<Round> start_round(const std::vector<Member>& voters, Question question);

 private:
  std::shared_ptr<Round> get_round() const;

  mutable std::mutex mutex_;  // Guards `round_`.
  std::shared_ptr<Round> round_;
  std::map<std::string, PeriodicTask> tasks_by_voter_name_;
};

}  // namespace weir::replication
