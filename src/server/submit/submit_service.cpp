#include "server/submit/submit_service.h"

#include <spdlog/spdlog.h>

#include "replication/model/refs.h"
#include "replication/model/resent_pushes.h"
#include "replication/model/submits.h"
#include "server/checks/file_edits.h"
#include "server/http/native_pattern.h"
#include "server/peer/node_history.h"
#include "server/submit/commit_copies.h"
#include "util/text.h"
#include "wire/submit.h"

namespace weir::server {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kQueuePath = "/peer/v1/submit";
constexpr std::string_view kHoldPath = "/peer/v1/branch-hold";
constexpr PeerTimeouts kHoldTimeouts{.silent = 500ms, .busy = 1s};
// Leaving a live voter by mistake only costs a repetition.
constexpr PeerTimeouts kTimeouts{.silent = 1s, .busy = 20s};
// How long the queue's voter may take to apply the log entries that a submit's sender has applied.
constexpr Milliseconds kMaxLag = 250ms;
// How long a voter that exceeded kMaxLag leaves the submits to the next one.
constexpr Milliseconds kLaggingPeriod = 5s;

prometheus::Counter& add_submit_counter(Metrics& metrics, const std::string& outcome) {
  return metrics.add_counter("weir_submits_total", "Submits that this node received",
                             {{"outcome", outcome}});
}

}  // namespace

SubmitService::SubmitService(RepositoryRegistry& repositories, PeerClient& peers,
                             const DiskSpace& disk, const SegmentReplicator& replicator,
                             BranchHolds& branch_holds, Metrics& metrics)
    : repositories_(repositories),
      peers_(peers),
      disk_(disk),
      branch_holds_(branch_holds),
      queue_(replicator, std::bind_front(&SubmitService::hold_branch_on_voters, this), metrics),
      landed_count_(add_submit_counter(metrics, "landed")),
      refused_count_(add_submit_counter(metrics, "refused")) {}

proto::SubmitResult SubmitService::land_submit(Repository& repository,
                                               const proto::SubmitRequest& request,
                                               bool is_repeated) {
  proto::SubmitResult result = send_to_queue(repository, request, is_repeated);
  if (!result.refusal().empty() && is_repeated) {
    repository.get_replica().submit(
        replication::FinalizePush{repository.get_id(), {request.nonce()}, request.author()});
    // Another copy may have landed just before that.
    if (auto finalized = send_to_queue(repository, request, is_repeated);
        finalized.refusal().empty()) {
      result = std::move(finalized);
    }
  }
  (result.refusal().empty() ? landed_count_ : refused_count_).Increment();
  return result;
}

// All voters try the same order, that of the names, and nearly always skip the same voters.
proto::SubmitResult SubmitService::send_to_queue(Repository& repository,
                                                 proto::SubmitRequest request, bool& is_repeated) {
  request.set_applied_sequence(repository.get_replica().get_state()->get_position().sequence);
  for (const Peer& voter : repository.get_replica().get_membership().list_active_voters()) {
    if (voter.name == peers_.get_self().name) {
      if (auto result = try_land_here(repository, request)) {
        return std::move(*result);
      }
      continue;
    }
    try {
      if (!peers_.is_suspected(voter) &&
          !repositories_.get_replica().is_voter_degraded(voter.name)) {
        return call_voter(voter, request);
      }
    } catch (const Error& error) {
      spdlog::info("voter {} did not finish a submit: {}", voter.name, escape_text(error.what()));
      is_repeated = true;
    }
  }
  return queue_.try_land_submit(repository, request, [] { return false; }).value();
}

std::optional<proto::SubmitResult> SubmitService::try_land_here(
    Repository& repository, const proto::SubmitRequest& request) {
  const auto is_slow = [&] {
    return Clock::now() < lagging_until_.load() ||
           repositories_.get_replica().is_voter_degraded(peers_.get_self().name);
  };
  if (is_slow()) {
    return std::nullopt;
  }
  const replication::Sequence sequence = request.applied_sequence();
  if (sequence > 0 && repository.get_replica()
                              .wait_for_change(sequence - 1, get_deadline_after(kMaxLag))
                              ->get_position()
                              .sequence < sequence) {
    lagging_until_ = get_deadline_after(kLaggingPeriod);
    return std::nullopt;
  }
  return queue_.try_land_submit(repository, request, is_slow);
}

proto::SubmitResult SubmitService::call_voter(const Peer& voter,
                                              const proto::SubmitRequest& request) {
  const Bytes body = request.SerializeAsString();
  net::ClientRequest call = peers_.make_request(voter, "POST", kQueuePath, kTimeouts);
  call.body = body;
  call.is_idempotent = false;
  call.is_server_alive = [&, is_alive = std::move(call.is_server_alive)] {
    return !repositories_.get_replica().is_voter_degraded(voter.name) && is_alive();
  };
  require_history(*repositories_.get_replica().get_state(), call.headers);
  return parse_message<proto::SubmitResult>(peers_.send(voter, call).body, ErrorCode::corruption);
}

void SubmitService::hold_branch_on_voters(const proto::BranchHold& hold) {
  set_local_hold(hold);
  std::vector<Peer> voters = peers_.list_voters();
  std::erase_if(voters, [&](const Peer& voter) { return peers_.is_suspected(voter); });
  const Bytes body = hold.SerializeAsString();
  run_on_threads(voters.size(), std::max<size_t>(voters.size(), 1), [&](size_t index) {
    try {
      net::ClientRequest call =
          peers_.make_request(voters[index], "POST", kHoldPath, kHoldTimeouts);
      call.body = body;
      peers_.send(voters[index], call);
    } catch (const Error& error) {
      // A voter of release 0.5.0 lacks the route.
      spdlog::debug("voter {} has not set a branch hold: {}", voters[index].name, error.what());
    }
  });
}

void SubmitService::set_local_hold(const proto::BranchHold& hold) {
  branch_holds_.set_hold(hold.repository_id(), hold.branch(), Milliseconds(hold.duration_ms()));
}

void SubmitService::serve_hold(net::Request& request, net::Response& response) {
  set_local_hold(parse_message<proto::BranchHold>(request.read_body(64 * kKibibyte)));
  response.send(net::kBinaryContentType, "");
}

void SubmitService::serve_voter(net::Request& request, net::Response& response) {
  const auto submit =
      parse_message<proto::SubmitRequest>(request.read_body(wire::kMaxRequestBytes));
  disk_.check_free_space();  // A replay writes a segment. The caller goes on to the next voter.
  const RepositoryPointer repository = repositories_.get_repository(submit.repository_id());
  const std::optional<proto::SubmitResult> result = try_land_here(*repository, submit);
  if (!result) {
    throw Error(ErrorCode::conflict, "voter {} is degraded, or lags behind the log by more than {}",
                peers_.get_self().name, format_duration(kMaxLag));
  }
  response.send(net::kBinaryContentType, result->SerializeAsString());
}

void SubmitService::serve_landing(net::Request& request, net::Response& response) {
  const auto query = parse_message<proto::LandingQuery>(request.read_body(64 * kKibibyte));
  const RepositoryPointer repository = repositories_.get_repository(request);
  const Snapshot snapshot = repository->read_snapshot();
  const git::ObjectId submitted_id = git::ObjectId::from_bytes(query.submitted_id());
  const auto commit =
      find_landed_commit(*snapshot.state, snapshot.record.id, query.branch(), submitted_id);
  const auto ref = find_ref(*snapshot.state, snapshot.record.id, query.branch());
  const StoredHistory history(snapshot.objects, repository->get_history());
  // A force-push may have put the submitted commit itself in the place of the landed one.
  const auto is_on_branch = [&] {
    return ref && history.has_commit(submitted_id) &&
           history.list_commits({{submitted_id}}, {{ref->value}}).empty();
  };
  proto::Landing landing;
  CommitCopies copies = list_commit_copies(*snapshot.state, snapshot.record.id, {submitted_id});
  if (!copies.empty() && !is_on_branch()) {
    // The branch's own copy comes first: after a reapplication it also reaches an earlier one.
    if (commit) {
      CommitIds& ids = copies[submitted_id];
      ids.insert(ids.begin(), git::ObjectId::from_bytes(commit->landed_id()));
    }
    const auto copy =
        ref ? find_reached_copy(history, copies, submitted_id, ref->value) : std::nullopt;
    if (copy) {
      landing.set_landed_id(Bytes(copy->get_bytes()));
    } else if (commit) {
      landing.set_landed_id(commit->landed_id());
    }
  }
  response.send(wire::kContentType, landing.SerializeAsString());
}

void SubmitService::register_routes(Router& router) {
  router.add_route({"POST", std::string(kQueuePath), Access::peer,
                    std::bind_front(&SubmitService::serve_voter, this)});
  router.add_route({"POST", std::string(kHoldPath), Access::peer,
                    std::bind_front(&SubmitService::serve_hold, this)});
  router.add_route({"POST", make_native_pattern(wire::kLandingEndpoint), Access::read,
                    std::bind_front(&SubmitService::serve_landing, this)});
}

}  // namespace weir::server
