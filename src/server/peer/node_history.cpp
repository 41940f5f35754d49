#include "server/peer/node_history.h"

#include "replication/model/history.h"
#include "replication/model/members.h"

namespace weir::server {

std::optional<wire::HistoryIdentity> find_history(const replication::State& state) {
  const wire::HistoryIdentity history{.id = get_history_id(state).value,
                                      .first_id = get_first_history_id(state).value,
                                      .recovery_count = count_recoveries(get_membership(state))};
  return history.id != 0 ? std::optional(history) : std::nullopt;
}

void require_history(const replication::State& state, net::Headers& headers) {
  if (const auto history = find_history(state)) {
    headers.set(wire::kIfHistoryHeader, history->to_string());
  }
}

}  // namespace weir::server
