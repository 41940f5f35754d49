#pragma once

#include "platform/threads.h"
#include "replication/model/users.h"
#include "replication/replica.h"

namespace weir::server {

// Finds a time that the cluster's clock had passed both now and at least `delay` ago, by the
// monotonic clock. A wrong jump of the cluster's clock then erases nothing unless it lasts.
class ExpiryCutoff {
 public:
  explicit ExpiryCutoff(Clock::duration delay) : delay_(delay) {}

  // Returns such a time once for each `delay`, and otherwise 0.
  uint64_t poll_cutoff(uint64_t unix_time, Clock::time_point now);

 private:
  const Clock::duration delay_;
  std::optional<Clock::time_point> sample_time_;
  uint64_t sampled_unix_time_ = 0;
};

// Erases expired tokens from the replicated state, while this voter leads.
class TokenPurger {
 public:
  // An administrator's token is erased a day or more after its expiry, and a sign-in token
  // `sign_in_delay` or more after it. Until then, a queued push can still confirm its token.
  TokenPurger(replication::Replica& replica, Milliseconds sign_in_delay);

 private:
  void purge_expired_tokens();
  void purge_tokens(const std::vector<replication::Token>& tokens, uint64_t cutoff_unix_time);

  replication::Replica& replica_;
  ExpiryCutoff created_token_cutoff_{std::chrono::days(1)};
  ExpiryCutoff sign_in_token_cutoff_;
  PeriodicTask task_;
};

}  // namespace weir::server
