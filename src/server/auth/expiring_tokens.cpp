#include "server/auth/expiring_tokens.h"

#include <algorithm>
#include <chrono>

namespace weir::server {
namespace {

constexpr uint64_t kWarningPeriodSeconds = std::chrono::seconds(std::chrono::days(14)).count();

}  // namespace

std::vector<ExpiringToken> list_expiring_tokens(const replication::State& state,
                                                uint64_t unix_time) {
  std::vector<ExpiringToken> tokens;
  for (const replication::Token& token : replication::list_tokens(state)) {
    if (token.expiry_unix_time > unix_time &&
        token.expiry_unix_time <= unix_time + kWarningPeriodSeconds) {
      tokens.push_back({token.id, token.identity, token.expiry_unix_time - unix_time,
                        has_scope(state, token, std::nullopt, replication::Scope::admin)});
    }
  }
  std::ranges::sort(tokens, {}, [](const ExpiringToken& token) {
    return std::pair(!token.is_admin, token.remaining_seconds);
  });
  return tokens;
}

}  // namespace weir::server
