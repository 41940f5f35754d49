#include "server/node/request_dispatcher.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "net/offline.h"
#include "replication/log/barrier_count.h"
#include "server/http/browser_session.h"
#include "server/http/credentials.h"
#include "server/peer/node_history.h"
#include "util/clock.h"
#include "util/outage.h"
#include "util/text.h"
#include "wire/history_identity.h"
#include "wire/protocol.h"

namespace weir::server {
namespace {

constexpr size_t kTopIdentityCount = 20;

// Without the query, which may be long, and without headers, which hold credentials.
std::string describe_request(const net::Request& request) {
  return fmt::format("{} {} by {}", request.method, quote_text(request.path),
                     quote_text(request.identity));
}

// The advertisement or the push itself.
bool is_receive_pack_request(const net::Request& request) {
  const auto service = request.parameters.find("service");
  return request.path.ends_with("/git-receive-pack") ||
         (service != request.parameters.end() && service->second == "git-receive-pack");
}

bool expects_other_history(const net::Request& request, const replication::ReplicatedLog& log) {
  const auto expected =
      wire::HistoryIdentity::try_parse(request.headers.find(wire::kIfHistoryHeader).value_or(""));
  const auto history = expected ? find_history(*log.get_state()) : std::nullopt;
  return history && history != expected && !history->is_later_than(*expected);
}

}  // namespace

bool is_essential_request(const net::Request& request) {
  return request.path == "/healthz" || request.path == "/readyz" || request.path == "/metrics" ||
         request.path.starts_with("/peer/v1/");
}

RequestDispatcher::RequestDispatcher(Authorizer authorizer, net::Handler forward,
                                     const replication::Replica& log,
                                     AdmissionController& admission, SiteService& sites,
                                     Metrics& metrics)
    : router_(std::move(authorizer), std::bind_front(&RequestDispatcher::invoke_route, this)),
      forward_(std::move(forward)),
      log_(log),
      admission_(admission),
      sites_(sites),
      metrics_(metrics),
      repository_request_count_(metrics.add_counter("weir_repository_requests_total",
                                                    "Requests for paths under NAME.git/")),
      repository_sent_bytes_(metrics.add_counter("weir_repository_sent_bytes_total",
                                                 "Response body bytes of those requests")) {}

void RequestDispatcher::handle_request(net::Request& request, net::Response& response) {
  // If a reused connection closes with no response, Git's libcurl sends the push again, and nothing
  // marks that copy. So no connection outlives a response that precedes a push, be it a challenge,
  // the advertisement or the answer to Git's empty probe. A push with a nonce is never resent so.
  if (is_receive_pack_request(request) && !request.headers.find(wire::kPushNonceHeader)) {
    response.disable_reuse();
  }
  // Before the authorization: a client erases a token that any node refuses.
  if (expects_other_history(request, log_)) {
    response.status = wire::kOtherHistoryStatus;
    response.headers.set("Cache-Control", "no-store");
    response.send(net::kTextContentType, "this node serves another history\n");
    return;
  }
  // Also before it, since the authorization may take a barrier.
  if (request.headers.find(wire::kIfHealthyHeader) && log_.has_degraded_disk()) {
    throw Error(ErrorCode::unavailable,
                "the voter's disk is degraded, and the request has the header {}",
                wire::kIfHealthyHeader);
  }
  if (admission_.is_busy()) {
    if (request.headers.find(wire::kIfIdleHeader)) {
      throw Error(ErrorCode::overloaded, "the node is busy, and the request has the header {}",
                  wire::kIfIdleHeader);
    }
    response.headers.set(wire::kBusyHeader, "1");
  }
  admission_.report_queue_length(response);
  admission_.run_handler(std::bind_front(&RequestDispatcher::dispatch_request, this), request,
                         response);
}

nlohmann::json RequestDispatcher::describe_activity() const {
  nlohmann::json identities = nlohmann::json::array();
  for (const IdentityUsage& usage :
       usage_log_.list_top_identities(kTopIdentityCount, Clock::now())) {
    identities.push_back({{"identity", usage.identity}, {"sent_bytes", usage.sent_bytes}});
  }
  const AdmissionStatistics transfers = admission_.get_statistics(CostClass::bulk);
  return {{"sync_count", sync_count_.load()},
          {"client_bytes", client_bytes_.load()},
          {"admitted_transfer_count", transfers.admitted_count},
          {"queued_transfer_count", transfers.queued_count},
          {"top_identities", std::move(identities)}};
}

void RequestDispatcher::dispatch_request(net::Request& request, net::Response& response) {
  const Clock::time_point start = Clock::now();
  const uint64_t barrier_count = replication::thread_barrier_count;
  try {
    apply_browser_policy(request, response);
    router_.dispatch(request, response);
  } catch (const std::exception& exception) {
    const Error error = to_error(exception);
    record_error(request, error);
    // Between nodes a hint means that no other peer can answer either (util/outage.h).
    if (error.get_code() == ErrorCode::unavailable && !is_outage(error) &&
        !is_essential_request(request)) {
      if (const std::chrono::seconds hint = log_.get_retry_hint(); hint.count() > 0) {
        throw error.with_retry_after(hint);
      }
    }
    throw;
  }
  if (spdlog::should_log(spdlog::level::debug)) {
    spdlog::debug("{}: {} in {:.3f} s, with {} barriers", describe_request(request),
                  response.status, get_seconds_since(start),
                  replication::thread_barrier_count - barrier_count);
  }
}

void RequestDispatcher::invoke_route(const Route& route, net::Request& request,
                                     net::Response& response) {
  // An edge's certificate has read scope, which would be enough for some writes, such as pins.
  if (route.needs_voter() && route.access != Access::anyone && !request.edge_name.empty() &&
      parse_credentials(request.headers).secret.empty()) {
    throw Error(ErrorCode::permission_denied, "an edge changes nothing without a user's token");
  }
  if (route.pattern.starts_with("/{repository}")) {
    // The header tells the client that a write has had no effect.
    if (response.headers.find(net::kOfflineHeader) &&
        (route.needs_voter() || route.access == Access::write)) {
      throw log_.find_offline_error().value_or(
          Error(ErrorCode::unavailable, "this node's site has just been offline"));
    }
    repository_request_count_.Increment(request.is_resumed ? 0 : 1);
    const std::shared_ptr<prometheus::Counter> source_bytes =
        sites_.start_response(request, response, admission_.is_busy());
    const bool is_from_client = !request.has_trusted_certificate && request.edge_name.empty();
    if (is_from_client && !request.is_resumed &&
        request.path.ends_with(wire::kHistoryPlanEndpoint)) {
      ++sync_count_;
    }
    response.on_body_sent = [this, source_bytes, is_from_client,
                             identity = request.identity](size_t size) {
      if (is_from_client) {
        client_bytes_ += size;
        usage_log_.record_sent_bytes(identity, size, Clock::now());
      }
      repository_sent_bytes_.Increment(size);
      admission_.record_sent_bytes(size);
      if (source_bytes) {
        source_bytes->Increment(size);
      }
    };
    if (const auto history = find_history(*log_.get_state())) {
      response.headers.set(wire::kHistoryHeader, history->to_string());
    }
  }
  // The work behind a call from another node has been admitted there.
  std::optional<AdmissionController::RequestScope> scope;
  if (!is_essential_request(request)) {
    scope.emplace(admission_, request, response,
                  /*is_repeatable=*/route.access == Access::read && !route.needs_voter());
    if (route.access == Access::read) {
      AdmissionController::RequestScope::get_outage_wait().set_policy(
          OutageWait::Policy::after_start);
    }
  }
  try {
    (forward_ && route.needs_voter() ? forward_ : route.handler)(request, response);
  } catch (const std::bad_alloc&) {
    // It would be reported as overload, but may follow the commit. Pushes set the flag themselves.
    response.may_have_effect |= route.needs_voter() && !is_receive_pack_request(request);
    throw;
  }
}

void RequestDispatcher::record_error(const net::Request& request, const Error& error) {
  const ErrorCode code = error.get_code();
  metrics_
      .add_counter("weir_http_errors_total", "Requests that ended in an error",
                   {{"code", std::string(to_string(code))}})
      .Increment();
  const bool is_node_fault =
      code == ErrorCode::internal || code == ErrorCode::io_failure || code == ErrorCode::corruption;
  spdlog::log(is_node_fault ? spdlog::level::err : spdlog::level::debug, "{}: {}",
              describe_request(request), error.what());
}

}  // namespace weir::server
