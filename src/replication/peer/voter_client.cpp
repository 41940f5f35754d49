#include "replication/peer/voter_client.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "platform/threads.h"
#include "replication/model/history.h"
#include "replication/state/snapshot.h"

namespace weir::replication {
namespace {

constexpr std::chrono::seconds kStatusTimeout{1};
constexpr std::chrono::seconds kStallTimeout{8};
constexpr uint64_t kMaxResponseBytes = 4 * kGibibyte;

}  // namespace

VoterClient::VoterClient(const ReplicaOptions& options, const AppliedState& applied_state)
    : options_(options),
      applied_state_(applied_state),
      http_({.tls = options.tls}),
      learned_membership_{.members = options.initial_voters} {}

Membership VoterClient::get_membership() const {
  Membership membership = replication::get_membership(*applied_state_.get());
  const std::scoped_lock lock(mutex_);
  return membership.version > learned_membership_.version ? membership : learned_membership_;
}

void VoterClient::learn_membership(const Membership& membership) {
  const std::scoped_lock lock(mutex_);
  if (membership.version > learned_membership_.version) {
    learned_membership_ = membership;
  }
}

void VoterClient::announce_membership(const std::stop_token& stop_token) {
  const AnnounceMembershipCall announcement{get_membership()};
  std::vector<Member> members = announcement.membership.members;
  std::erase_if(members, [&](const Member& member) { return member.name == options_.self.name; });
  const Deadline deadline = get_deadline_after(kStatusTimeout);
  run_on_threads(members.size(), members.size(), [&](size_t index) {
    try_call(members[index], announcement, deadline, stop_token);
  });
}

std::vector<Member> VoterClient::list_other_voters() const {
  std::vector<Member> voters = get_membership().list_voters();
  for (const Member& voter : options_.initial_voters) {
    if (std::ranges::count(voters, voter.url, &Member::url) == 0) {
      voters.push_back(voter);
    }
  }
  std::erase_if(voters, [&](const Member& voter) { return voter.name == options_.self.name; });
  return voters;
}

std::vector<std::optional<VoterStatus>> VoterClient::read_statuses(
    const std::vector<Member>& voters, const std::stop_token& stop_token) {
  std::vector<std::optional<VoterStatus>> statuses(voters.size());
  const Deadline deadline = get_deadline_after(kStatusTimeout);
  run_on_threads(voters.size(), voters.size(), [&](size_t index) {
    auto status = try_call(voters[index], ReadVoterStatusCall{}, deadline, stop_token);
    if (status && status->report.name == voters[index].name) {
      statuses[index] = std::move(status);
    }
  });
  return statuses;
}

State VoterClient::fetch_snapshot(const std::stop_token& stop_token) {
  std::optional<State> snapshot = try_fetch_snapshot(0, stop_token);
  if (!snapshot) {
    throw Error(ErrorCode::unavailable, "no voter can supply a state snapshot");
  }
  return std::move(*snapshot);
}

std::optional<State> VoterClient::fetch_later_history(const std::stop_token& stop_token) {
  const StatePtr own = applied_state_.get();
  const std::optional<State> snapshot =
      try_fetch_snapshot(count_recoveries(replication::get_membership(*own)) + 1, stop_token);
  // A clone may have the URL of a former voter.
  const bool is_same_cluster =
      snapshot && get_first_history_id(*snapshot) == get_first_history_id(*own);
  return is_same_cluster ? snapshot : std::nullopt;
}

std::optional<State> VoterClient::try_fetch_snapshot(uint64_t min_recovery_number,
                                                     const std::stop_token& stop_token) {
  const std::vector<Member> voters = list_other_voters();
  const std::vector<std::optional<VoterStatus>> statuses = read_statuses(voters, stop_token);
  std::optional<State> result;
  for (size_t index = 0; index < voters.size(); ++index) {
    try {
      if (!statuses[index] || !statuses[index]->report.has_quorum ||
          count_recoveries(statuses[index]->membership) < min_recovery_number) {
        continue;
      }
      State snapshot =
          decode_snapshot(call(voters[index], ReadSnapshotCall{}, Deadline::max(), stop_token));
      if (count_recoveries(replication::get_membership(snapshot)) >= min_recovery_number) {
        result = std::move(snapshot);
      }
      // A voter that lags as well sends the state that it has.
      if (result &&
          (min_recovery_number > 0 ||
           result->get_position().sequence > applied_state_.get()->get_position().sequence)) {
        break;
      }
    } catch (const Error& error) {
      spdlog::warn("voter {} gave no state snapshot: {}", voters[index].name, error.what());
    }
  }
  return result;
}

void VoterClient::log_failure(const Member& peer, std::string_view path, const Error& error) {
  spdlog::debug("member {} did not answer {}: {}", peer.name, path, error.what());
}

Bytes VoterClient::post(const Member& peer, std::string_view path, ByteView payload,
                        Deadline deadline, const std::stop_token& stop_token,
                        std::function<void()> on_progress) {
  const Bytes body = wrap_in_envelope(payload);
  return http_
      .send({.method = "POST",
             .url = peer.url + std::string(path),
             .headers = {{"Content-Type", net::kBinaryContentType}},
             .body = body,
             .stall_timeout = kStallTimeout,
             .on_progress = std::move(on_progress),
             .deadline = deadline,
             .stop_token = stop_token,
             .max_response_bytes = kMaxResponseBytes})
      .body;
}

}  // namespace weir::replication
