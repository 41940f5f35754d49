#include "replication/peer_endpoints.h"

#include "replication/etcd_membership.h"
#include "replication/state/snapshot.h"
#include "replication/state/state_machine.h"
#include "util/text.h"
#include "util/unix_time.h"

namespace weir::replication {
namespace {

constexpr uint64_t kMaxCallBytes = 2 * kMaxEntryDataBytes;

// The caller repeats a failed call, possibly on another voter.
constexpr std::chrono::seconds kCallTimeout{4};

Empty answer_call(const PeerContext& context, const RegisterEdgeCall& call) {
  return context.replica.submit(AddMember{call.edge}, kCallTimeout);
}

LogPosition answer_call(const PeerContext& context, const ReadHeadCall& /*call*/) {
  return context.replica.read_current_state(kCallTimeout)->get_position();
}

std::vector<Bytes> answer_call(const PeerContext& context, const ReadEntriesCall& call) {
  const StatePtr state = context.applied_state.wait_for(call.position.sequence + 1,
                                                        get_deadline_after(kEntryPollTimeout));
  if (state->get_position().sequence <= call.position.sequence) {
    // Only a current voter may say that there is nothing new, or that the caller has diverged.
    context.replica.read_current_state(kEntryPollTimeout);
  }
  return context.applied_state.get_entries_after(call.position);
}

LogPosition answer_call(const PeerContext& context, const ReadMemberHeadCall& /*call*/) {
  return context.majority_log.read_member_head(get_deadline_after(kCallTimeout));
}

LogPosition answer_call(const PeerContext& context, const ReadStagedHeadCall& call) {
  return context.majority_log.get_staged_head(call);
}

LogPosition answer_call(const PeerContext& context, const ReadRecordedPositionCall& call) {
  return context.position_file.get_recorded_position({call.history_id});
}

LogPosition answer_call(const AppliedState* applied_state, const ReadRecordedPositionCall& call) {
  const StatePtr state = applied_state->get();
  return get_history_id(*state).value == call.history_id ? state->get_position() : LogPosition{};
}

uint64_t answer_call(const AppliedState* applied_state, const ReadRecoveryNumberCall& call) {
  const StatePtr state = applied_state->get();
  return get_first_history_id(*state).value == call.first_history_id
             ? count_recoveries(get_membership(*state))
             : 0;
}

std::optional<Sequence> answer_call(const PeerContext& context, const ReadLogEndCall& call) {
  return context.supervisor.read_log_end({call.history_id});
}

std::string answer_call(const PeerContext& context, const ResumeVoterCall& call) {
  if (const Member& self = context.replica.get_options().self; call.voter_name != self.name) {
    throw Error(ErrorCode::invalid_input, "{} is voter {}, not {}", self.url, self.name,
                quote_text(call.voter_name));
  }
  return context.supervisor.resume_member();
}

bool answer_call(const PeerContext& context, const ConfirmHistoryCall& call) {
  const HistoryFence& fence = context.supervisor.get_history_fence();
  fence.check_not_superseded();
  return fence.find_later_recovery(call.recovery_number).empty() &&
         count_recoveries(context.peers.get_membership()) <= call.recovery_number &&
         context.position_file.can_confirm_head({call.history_id}, call.head);
}

Empty answer_call(const PeerContext& context, const ConfirmEntriesCall& call) {
  context.majority_log.confirm_entries(call.entries);
  return {};
}

// The head may stay unpublished until the caller confirms it, for which it needs the snapshot.
Bytes answer_call(const PeerContext& context, const ReadSnapshotCall& /*call*/) {
  context.supervisor.get_history_fence().check_not_superseded();
  const Sequence head = context.barrier.wait_for_head(get_deadline_after(kCallTimeout));
  return encode_snapshot(
      *context.applied_state.wait_for(head, get_deadline_after(kEntryPollTimeout)));
}

VoterStatus answer_call(const PeerContext& context, const ReadVoterStatusCall& /*call*/) {
  return {.report = context.supervisor.get_report(),
          .membership = context.replica.get_membership(),
          .durable_sequence = context.replica.get_status().durable_sequence};
}

uint64_t answer_call(const PeerContext& context, const ReadClusterIdCall& /*call*/) {
  return context.supervisor.get_trusted_cluster_id();
}

uint64_t answer_call(const PeerContext& context, const ReadLogClusterIdCall& call) {
  return context.supervisor.get_log_cluster_id(call.recovery_number);
}

uint64_t answer_call(const PeerContext& /*context*/, const ReadClockCall& /*call*/) {
  return get_unix_time_ms();
}

uint64_t answer_call(const PeerContext& context, const ReadClusterTimeCall& /*call*/) {
  return context.clock.find_established_time().value_or(Milliseconds(0)).count();
}

uint64_t answer_call(const PeerContext& context, const ReadLatencyCall& /*call*/) {
  return context.latency_monitor.get_quorum_latency().count();
}

uint64_t answer_call(const PeerContext& context, const ReadReachableCountCall& /*call*/) {
  return context.latency_monitor.count_reachable_voters({});
}

std::vector<EtcdMember> answer_call(const PeerContext& context, const ReplaceVoterCall& call) {
  context.replica.read_current_state(kEntryPollTimeout);
  return replace_etcd_member(context.etcd, context.peers, context.replica, call.voter);
}

Empty answer_call(const PeerContext& context, const AnnounceReplacementCall& call) {
  context.supervisor.get_history_fence().inspect_replacement(call);
  return {};
}

Empty answer_call(VoterClient* peers, const AnnounceMembershipCall& call) {
  peers->learn_membership(call.membership);
  return {};
}

FormatLevel answer_call(Empty /*context*/, const ReadFormatLevelCall& /*call*/) {
  return kSupportedFormatLevel;
}

void check_caller(const net::Request& /*request*/, const auto& /*call*/) {}

void check_caller(const net::Request& request, const RegisterEdgeCall& call) {
  if (call.edge.role != Role::edge || !call.edge.etcd_peer_url.empty() ||
      (!request.edge_name.empty() && request.edge_name != call.edge.name)) {
    throw Error(ErrorCode::permission_denied, "the certificate of edge {} cannot register {} {}",
                quote_text(request.edge_name), to_string(call.edge.role),
                quote_text(call.edge.name));
  }
}

template <typename Call>
PeerEndpoint make_endpoint(const auto& context, bool is_open_to_edges = false) {
  return {"POST", std::string(Call::kPath),
          [context](net::Request& request, net::Response& response) {
            const Bytes body = request.read_body(kMaxCallBytes);
            const auto call = deserialize<Call>(unwrap_envelope(body, "peer request"));
            check_caller(request, call);
            const typename Call::Response answer = answer_call(context, call);
            response.send(net::kBinaryContentType, wrap_in_envelope(serialize(answer)));
          },
          is_open_to_edges};
}

}  // namespace

std::vector<PeerEndpoint> make_voter_endpoints(const PeerContext& context) {
  constexpr bool kOpenToEdges = true;
  return {make_endpoint<RegisterEdgeCall>(context, kOpenToEdges),
          make_endpoint<ReadHeadCall>(context, kOpenToEdges),
          make_endpoint<ReadEntriesCall>(context, kOpenToEdges),
          make_endpoint<ReadSnapshotCall>(context, kOpenToEdges),
          make_endpoint<ReadVoterStatusCall>(context, kOpenToEdges),
          make_endpoint<ReadClockCall>(context, kOpenToEdges),
          make_endpoint<ReadClusterTimeCall>(context, kOpenToEdges),
          make_endpoint<ReadClusterIdCall>(context),
          make_endpoint<ReadLogClusterIdCall>(context),
          make_endpoint<ReadMemberHeadCall>(context),
          make_endpoint<ReadStagedHeadCall>(context),
          make_endpoint<ReadRecordedPositionCall>(context),
          make_endpoint<ReadLogEndCall>(context),
          make_endpoint<ResumeVoterCall>(context),
          make_endpoint<ConfirmHistoryCall>(context),
          make_endpoint<ConfirmEntriesCall>(context),
          make_endpoint<ReadLatencyCall>(context, kOpenToEdges),
          make_endpoint<ReadReachableCountCall>(context),
          make_endpoint<AnnounceReplacementCall>(context),
          make_endpoint<ReplaceVoterCall>(context)};
}

std::vector<PeerEndpoint> make_edge_endpoints(const AppliedState& applied_state) {
  return {make_endpoint<ReadRecordedPositionCall>(&applied_state),
          make_endpoint<ReadRecoveryNumberCall>(&applied_state)};
}

PeerEndpoint make_announcement_endpoint(VoterClient& peers) {
  return make_endpoint<AnnounceMembershipCall>(&peers);
}

PeerEndpoint make_format_level_endpoint() {
  return make_endpoint<ReadFormatLevelCall>(Empty{}, /*is_open_to_edges=*/true);
}

}  // namespace weir::replication
