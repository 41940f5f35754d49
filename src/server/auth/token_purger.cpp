#include "server/auth/token_purger.h"

#include <algorithm>

namespace weir::server {
namespace {

// Pushes wait while a command is applied, so each is short.
constexpr int kMaxTokensPerCommand = 256;
constexpr int kPollsPerDelay = 4;

}  // namespace

uint64_t ExpiryCutoff::poll_cutoff(uint64_t unix_time, Clock::time_point now) {
  if (sample_time_ && now - *sample_time_ < delay_) {
    return 0;
  }
  sample_time_ = now;
  return std::min(std::exchange(sampled_unix_time_, unix_time), unix_time);
}

TokenPurger::TokenPurger(replication::Replica& replica, Milliseconds sign_in_delay)
    : replica_(replica),
      sign_in_token_cutoff_(sign_in_delay),
      task_("token purge", sign_in_delay / kPollsPerDelay,
            [this](const std::stop_token& /*stop_token*/) { purge_expired_tokens(); }) {}

void TokenPurger::purge_expired_tokens() {
  if (!replica_.has_format_level(replication::kUserFormatLevel) ||
      !replica_.get_status().is_leader) {
    return;
  }
  const auto unix_time = static_cast<uint64_t>(replica_.get_unix_time());
  if (const uint64_t cutoff = sign_in_token_cutoff_.poll_cutoff(unix_time, Clock::now())) {
    purge_tokens(list_sign_in_tokens(*replica_.get_state()), cutoff);
  }
  if (const uint64_t cutoff = created_token_cutoff_.poll_cutoff(unix_time, Clock::now())) {
    purge_tokens(list_tokens(*replica_.get_state()), cutoff);
  }
}

void TokenPurger::purge_tokens(const std::vector<replication::Token>& tokens,
                               uint64_t cutoff_unix_time) {
  replication::PurgeTokens command;
  for (const replication::Token& token : tokens) {
    if (token.expiry_unix_time <= cutoff_unix_time) {
      command.tokens.add_ids(token.id);
    }
    if (command.tokens.ids_size() == kMaxTokensPerCommand) {
      replica_.submit(std::exchange(command, {}));
    }
  }
  if (!command.tokens.ids().empty()) {
    replica_.submit(command);
  }
}

}  // namespace weir::server
