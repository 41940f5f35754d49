// When a follower fetches its refs (journal/following.md).

#pragma once

#include <map>

#include "util/clock.h"
#include "wire/refs.h"

namespace weir::client {

inline constexpr Milliseconds kFollowPollInterval = std::chrono::seconds(10);
// Of rounds that a watch starts.
inline constexpr Milliseconds kMinRoundInterval = std::chrono::seconds(2);
// A ref that moves all the time is fetched at the first poll after this, whatever its rate.
inline constexpr Milliseconds kMinRefFetchInterval = std::chrono::seconds(35);

// The time from the start of a round to the start of the next. The jitter spreads followers that
// began together.
Milliseconds choose_poll_delay();

// Merges the updates of each ref into few fetches, so that a busy ref delays no other.
class FollowSchedule {
 public:
  // Returns `refs`, each with the value to follow at `now`. That is its last such value, if it took
  // that one less than kMinRefFetchInterval ago.
  std::vector<wire::Ref> select_values(std::vector<wire::Ref> refs, Clock::time_point now);
  // Whether select_values() would take a new value of the ref at `now`.
  bool is_due(const std::string& ref_name, Clock::time_point now) const;

 private:
  struct Selection {
    git::ObjectId id;
    Clock::time_point time;
  };

  std::map<std::string, Selection> selections_;  // By the ref's name.
};

}  // namespace weir::client
