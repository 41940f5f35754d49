#include "server/node/request_dispatcher.h"

#include <spdlog/spdlog.h>

#include "replication/model/history.h"
#include "server/http/credentials.h"
#include "util/clock.h"
#include "util/text.h"
#include "wire/history_identity.h"
#include "wire/protocol.h"

namespace weir::server {
namespace {

// Without the query, which may be long, and without headers, which hold credentials.
std::string describe_request(const net::Request& request) {
  return fmt::format("{} {} by {}", request.method, quote_text(request.path),
                     quote_text(request.identity));
}

std::optional<wire::HistoryIdentity> find_history(const replication::State& state) {
  const wire::HistoryIdentity history{.id = get_history_id(state).value,
                                      .first_id = get_first_history_id(state).value,
                                      .recovery_count = count_recoveries(get_membership(state))};
  return history.id != 0 ? std::optional(history) : std::nullopt;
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
                                     const replication::ReplicatedLog& log,
                                     AdmissionController& admission, Metrics& metrics)
    : router_(std::move(authorizer), std::bind_front(&RequestDispatcher::invoke_route, this)),
      forward_(std::move(forward)),
      log_(log),
      admission_(admission),
      metrics_(metrics),
      repository_request_count_(metrics.add_counter("weir_repository_requests_total",
                                                    "Requests for paths under NAME.git/")),
      repository_sent_bytes_(metrics.add_counter("weir_repository_sent_bytes_total",
                                                 "Response body bytes of those requests")) {}

void RequestDispatcher::handle_request(net::Request& request, net::Response& response) {
  // Before the authorization: a client erases a token that any node refuses.
  if (expects_other_history(request, log_)) {
    response.status = wire::kOtherHistoryStatus;
    response.headers.set("Cache-Control", "no-store");
    response.send(net::kTextContentType, "this node serves another history\n");
    return;
  }
  if (admission_.is_busy()) {
    if (request.headers.find(wire::kIfIdleHeader)) {
      throw Error(ErrorCode::overloaded, "the node is busy, and the request has the header {}",
                  wire::kIfIdleHeader);
    }
    response.headers.set(wire::kBusyHeader, "1");
  }
  const Clock::time_point start = Clock::now();
  try {
    router_.dispatch(request, response);
  } catch (const std::exception& exception) {
    record_error(request, to_error(exception));
    throw;
  }
  if (spdlog::should_log(spdlog::level::debug)) {
    spdlog::debug("{}: {} in {:.3f} s", describe_request(request), response.status,
                  get_seconds_since(start));
  }
}

void RequestDispatcher::invoke_route(const Route& route, net::Request& request,
                                     net::Response& response) {
  // An edge's certificate has read scope, which would be enough for some writes, such as pins.
  if (route.needs_voter() && !request.edge_name.empty() &&
      parse_credentials(request.headers).secret.empty()) {
    throw Error(ErrorCode::permission_denied, "an edge changes nothing without a user's token");
  }
  if (route.pattern.starts_with("/{repository}")) {
    repository_request_count_.Increment();
    response.on_body_sent = [this](size_t size) { repository_sent_bytes_.Increment(size); };
    if (const auto history = find_history(*log_.get_state())) {
      response.headers.set(wire::kHistoryHeader, history->to_string());
    }
  }
  // The work behind a call from another node has been admitted there.
  std::optional<AdmissionController::RequestScope> scope;
  if (!is_essential_request(request)) {
    scope.emplace(admission_, request, response);
    if (route.access == Access::read) {
      AdmissionController::RequestScope::get_outage_wait().set_policy(
          OutageWait::Policy::after_start);
    }
  }
  (forward_ && route.needs_voter() ? forward_ : route.handler)(request, response);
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
