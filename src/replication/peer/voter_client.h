#pragma once

#include "replication/log/applied_state.h"
#include "replication/peer/messages.h"

namespace weir::replication {

// Calls the other voters. Thread-safe.
class VoterClient {
 public:
  // Both arguments must outlive the client.
  VoterClient(const ReplicaOptions& options, const AppliedState& applied_state);

  // The newest of the applied and the learned membership, or else the configured voters.
  Membership get_membership() const;
  void learn_membership(const Membership& membership);
  // Sends get_membership() to all other members. Failures are ignored.
  void announce_membership(const std::stop_token& stop_token);

  const ReplicaOptions& get_options() const { return options_; }

  // The voters of get_membership() except this node, then any other configured voters, which help
  // a node whose state is older than every current voter.
  std::vector<Member> list_other_voters() const;

  // Throws the peer's Error, or unavailable. `on_progress` is as in net::ClientRequest.
  template <typename Call>
  typename Call::Response call(const Member& peer, const Call& call, Deadline deadline,
                               const std::stop_token& stop_token,
                               std::function<void()> on_progress = {}) {
    const Bytes response =
        post(peer, Call::kPath, serialize(call), deadline, stop_token, std::move(on_progress));
    return deserialize<typename Call::Response>(unwrap_envelope(response, "peer response"));
  }

  // Returns nullopt in place of an error.
  template <typename Call>
  std::optional<typename Call::Response> try_call(const Member& peer, const Call& request,
                                                  Deadline deadline,
                                                  const std::stop_token& stop_token) {
    try {
      return call(peer, request, deadline, stop_token);
    } catch (const Error& error) {
      log_failure(peer, Call::kPath, error);
      return std::nullopt;
    }
  }

  // Asks all `voters` at once. An element is nullopt if that voter did not answer in time.
  std::vector<std::optional<VoterStatus>> read_statuses(const std::vector<Member>& voters,
                                                        const std::stop_token& stop_token);

  // Returns the first voter's state that is later than this node's, or else any. Throws
  // unavailable.
  State fetch_snapshot(const std::stop_token& stop_token);
  // Returns the state of a voter whose history is later than this node's, if one supplies it.
  std::optional<State> fetch_later_history(const std::stop_token& stop_token);

 private:
  std::optional<State> try_fetch_snapshot(uint64_t min_recovery_number,
                                          const std::stop_token& stop_token);
  static void log_failure(const Member& peer, std::string_view path, const Error& error);
  Bytes post(const Member& peer, std::string_view path, ByteView payload, Deadline deadline,
             const std::stop_token& stop_token, std::function<void()> on_progress);

  const ReplicaOptions& options_;
  const AppliedState& applied_state_;
  net::HttpClient http_;
  mutable std::mutex mutex_;
  Membership learned_membership_;  // Version 0 holds the configured voters.
};

}  // namespace weir::replication
