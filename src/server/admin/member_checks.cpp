#include "server/admin/member_checks.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "replication/model/history.h"
#include "replication/model/retention.h"
#include "server/admin/member_call.h"
#include "server/tier/routes.h"
#include "util/retry.h"
#include "util/text.h"

namespace weir::server {
namespace {

using replication::Member;
using replication::Role;

// Of a node's applied state. The id is zero on a new node.
struct MemberHistory {
  replication::HistoryId id;
  replication::HistoryId first_id;
  uint64_t recovery_count = 0;

  static MemberHistory read(const replication::State& state) {
    return {get_history_id(state), get_first_history_id(state),
            count_recoveries(get_membership(state))};
  }
  static auto get_fields(auto& self) {
    return std::tie(self.id, self.first_id, self.recovery_count);
  }
};

replication::VoterReport read_voter_report(const MemberRouteParts& parts, const Member& voter) {
  return call_member<replication::VoterStatus>(parts, voter,
                                               replication::ReadVoterStatusCall::kPath,
                                               replication::wrap_in_envelope(""))
      .report;
}

}  // namespace

void check_bucket_access(const MemberRouteParts& parts, const std::vector<Member>& voters,
                         size_t required_count) {
  const std::vector<std::string> problems =
      list_bucket_problems(*parts.replica.read_current_state(), parts.peers, voters);
  if (voters.size() - problems.size() < required_count) {
    throw Error(ErrorCode::conflict, "{}", fmt::join(problems, "; "));
  }
}

void check_remaining_majority(const MemberRouteParts& parts, const std::vector<Member>& voters) {
  std::atomic<size_t> healthy_count = 0;
  const auto has_majority = [&] {
    healthy_count = 0;
    run_on_threads(voters.size(), voters.size(), [&](size_t index) {
      try {
        healthy_count += read_voter_report(parts, voters[index]).has_quorum ? 1 : 0;
      } catch (const Error& error) {
        spdlog::debug("voter {} did not report: {}", voters[index].name, error.what());
      }
    });
    return healthy_count >= replication::get_majority(voters.size());
  };
  if (!poll_until(has_majority, kMemberCallTimeout, kMemberPollInterval)) {
    throw Error(ErrorCode::unavailable,
                "only {} of the {} voters that would remain are healthy; remove the others first",
                healthy_count.load(), voters.size());
  }
}

void check_not_in_other_cluster(const MemberRouteParts& parts, const Member& node) {
  const auto refuse = [&](std::string_view cause) {
    return Error(ErrorCode::conflict,
                 "node {} {}. Stop it. If it is from before a recovery of this cluster, delete the "
                 "directory etcd in its data directory; otherwise give it an empty data directory "
                 "and a configuration that lists this cluster's voters",
                 quote_text(node.name), cause);
  };
  bool has_etcd_log = false;
  // The etcd member of a removed voter runs for a moment, until the others have rejected it.
  const auto is_waiting = [&] {
    const replication::VoterReport report = read_voter_report(parts, node);
    has_etcd_log = report.has_log;
    return report.rejoin_state == replication::RejoinState::waiting;
  };
  const auto is_unavailable = [](const Error& error) {
    return error.get_code() == ErrorCode::unavailable;
  };
  if (node.role == Role::voter &&
      !retry_on_error(
          {.timeout = kMemberCallTimeout, .first_delay = kMemberPollInterval}, is_unavailable,
          [&] { return poll_until(is_waiting, kMemberCallTimeout, kMemberPollInterval); })) {
    throw refuse("runs as a voter of another cluster");
  }
  const auto history = call_member<MemberHistory>(parts, node, kMemberHistoryPath);
  const replication::StatePtr state = parts.replica.get_state();
  const MemberHistory own = MemberHistory::read(*state);
  if (history.id != replication::HistoryId{} && !descends_from_cluster(*state, history.first_id)) {
    throw Error(ErrorCode::conflict,
                "node {} has the data of history {}, which this cluster does not know. Stop it. If "
                "it is from before a recovery of this cluster, delete only the directories etcd "
                "and state in its data directory, whose other files may be the last copies; "
                "if it belongs to another cluster, give it an empty data directory",
                quote_text(node.name), history.id.to_hex());
  }
  if (history.id != replication::HistoryId{} && history.id != own.id &&
      (has_etcd_log || history.recovery_count >= own.recovery_count)) {
    throw refuse(fmt::format("has the data of history {}, and this cluster is in history {}",
                             history.id.to_hex(), own.id.to_hex()));
  }
}

void check_retention_is_kept(const MemberRouteParts& parts, const std::string& name) {
  Milliseconds current{0};
  Milliseconds remaining{0};
  // A voter announces its setting about a second after it has joined.
  const auto is_kept = [&] {
    const replication::StatePtr state = parts.replica.read_current_state();
    const replication::Membership membership = get_membership(*state);
    const std::vector<Member> voters = membership.list_active_voters();
    current = remaining = Milliseconds(0);
    for (const Member& voter : voters) {
      Milliseconds& longest = voter.name == name ? current : remaining;
      longest = std::max(longest, get_announced_retention(*state, voter.name));
    }
    return remaining >= current || voters.size() == 1;  // RemoveMember refuses the last voter.
  };
  if (!poll_until(is_kept, kMemberCallTimeout, kMemberPollInterval)) {
    throw Error(ErrorCode::conflict,
                "voter {0} stays, since the retention period would fall from {1} to {2} without "
                "it. Restart another voter with retention = \"{1}\" and then run 'member remove', "
                "or run that with --shorten-retention",
                quote_text(name), format_duration(current), format_duration(remaining));
  }
}

void send_member_history(const MemberRouteParts& parts, net::Request& /*request*/,
                         net::Response& response) {
  send_member_value(response, MemberHistory::read(*parts.replica.get_state()));
}

}  // namespace weir::server
