#include "client/transport/attempt.h"

#include <algorithm>

#include "net/address.h"
#include "net/delayed_response.h"
#include "net/offline.h"
#include "net/queue_progress.h"
#include "net/write_outcome.h"
#include "util/text.h"
#include "wire/protocol.h"

namespace weir::client {
namespace {

constexpr size_t kMaxErrorBodyBytes = 4 * kKibibyte;
// Twice a node's keepalive interval.
constexpr Milliseconds kMinSilenceDuration{1500};
// A shorter outage is waited out, like an election.
constexpr uint64_t kMinOfflineSeconds = 10;

// As in Git, a redirect must keep the part of the URL that follows the repository.
std::optional<std::string> find_redirect_url(const net::ResponseStream& response,
                                             std::string_view request_url,
                                             std::string_view suffix) {
  const std::optional<std::string_view> location = response.get_headers().find("Location");
  if (!location || response.get_status() / 100 != 3) {
    return std::nullopt;
  }
  const std::string url = net::resolve_url(request_url, *location);
  return url.ends_with(suffix) ? std::optional(url.substr(0, url.size() - suffix.size()))
                               : std::nullopt;
}

ResponseKind get_response_kind(const RemoteRequest& request) {
  if (request.endpoint == wire::kRefsEndpoint) {
    return ResponseKind::refs;
  }
  return request.endpoint == wire::kNodesEndpoint ? ResponseKind::node_list : ResponseKind::other;
}

}  // namespace

Remote::Attempt::~Attempt() {
  response_.reset();  // The next request may use its connection.
  remote_.sent_write_count += !request_.is_idempotent && may_have_effect_ ? 1 : 0;
  release_bulk_slot();
  remote_.nodes.release(node_);
}

void Remote::Attempt::release_bulk_slot() {
  if (std::exchange(has_bulk_slot_, false)) {
    remote_.nodes.release_bulk(node_);
  }
}

void Remote::Attempt::set_delay_callback(Milliseconds delay, std::function<void()> callback) {
  callback_delay_ = delay;
  delay_callback_ = std::move(callback);
}

void Remote::Attempt::open(const RemoteRequest& request, Milliseconds stall_timeout) {
  stall_timeout = std::max(stall_timeout, connect_timeout_);
  const std::string suffix =
      fmt::format("{}{}", request.is_git_service ? "/" : wire::kPathPrefix, request.endpoint);
  request_ = {.method = request.body ? "POST" : "GET",
              .url = remote_.directory.get_repository_url(node_) + suffix,
              .headers = request.headers,
              .body = request.body.value_or(ByteView()),
              .connect_timeout = connect_timeout_,
              .stall_timeout = stall_timeout,
              .deadline = request.deadline,
              .stop_token = stop_source_.get_token(),
              .is_error_status_accepted = true};
  if (delay_callback_) {
    request_.liveness_check_interval = callback_delay_;
    request_.is_server_alive = [this] {
      run_delay_callback_if_due();
      return true;
    };
  }
  request_.on_progress = [this] { last_activity_time_ = Clock::now(); };
  request_.on_queued = [this](uint64_t position) { record_queue_position(position); };
  request_.is_idempotent = !request.is_write;
  request_.on_send = [this] { may_have_effect_ = true; };
  request_.headers.set(net::kAcceptDelayHeader, net::kAcceptPositionsValue);
  if (request.body) {
    request_.headers.set("Content-Type",
                         request.is_git_service
                             ? fmt::format("application/x-{}-request", request.endpoint)
                             : std::string(wire::kContentType));
  }
  if (request.is_git_service) {
    request_.headers.set("Git-Protocol", "version=2");  // A push has no versions and ignores it.
  }
  if (request.affinity) {
    request_.headers.set(wire::kAffinityHeader, std::to_string(*request.affinity));
  }
  const auto age = std::chrono::floor<Milliseconds>(Clock::now() - sync_start_.time);
  request_.headers.set(net::kSyncAgeHeader, std::to_string(age.count()));
  const auto start_time = std::chrono::floor<std::chrono::microseconds>(sync_start_.wall_time);
  request_.headers.set(net::kSyncStartHeader,
                       std::to_string(start_time.time_since_epoch().count()));
  if (request.needs_idle_node || remote_.options.needs_idle_node) {
    request_.headers.set(wire::kIfIdleHeader, "1");
  }
  if (const auto history = remote_.directory.find_required_history(node_)) {
    request_.headers.set(wire::kIfHistoryHeader, history->to_string());
  }
  ++remote_.request_count;
  remote_.sent_bytes += request_.body.size();
  try {
    response_ = remote_.http.open(request_);
  } catch (const Error&) {
    // Only a node that accepted the connection can stall it.
    is_reachable_ |= Clock::now() - start_time_ >= stall_timeout;
    throw;
  }
  is_reachable_ = true;
  last_progress_time_ = Clock::now();
  remote_.last_response_time = Clock::now();
  remote_.set_silent(node_, false);
  if (const std::optional<Clock::duration> time = response_->find_round_trip_time()) {
    remote_.record_round_trip_time(*time);
  }
  offline_seconds_ =
      parse_unsigned(response_->get_headers().find(net::kOfflineHeader).value_or(""));
  remote_.offline_nodes.record_response(node_, is_site_offline());
  may_have_effect_ = !net::is_refusal_status(response_->get_status()) && !is_site_offline();
  if (response_->get_headers().find(wire::kBusyHeader)) {
    is_node_busy_ = true;
    remote_.nodes.mark_busy(node_);
  }
  if (response_->get_status() / 100 == 2) {
    const auto length = response_->get_headers().find(net::kQueueLengthHeader);
    remote_.nodes.record_queue_length(node_, parse_unsigned(length.value_or("")).value_or(0));
  }

  check_history(request);
  if (response_->get_status() / 100 != 2) {
    Bytes message(kMaxErrorBodyBytes, '\0');
    message.resize(read_fully(*this, message));
    is_refused_ = true;
    is_queue_advancing_ = response_->get_headers().find(net::kQueueAdvancingHeader).has_value();
    redirect_url_ = find_redirect_url(*response_, request_.url, suffix);
    throw net::make_response_error(response_->get_status(), response_->get_headers(), message);
  }
  remote_.directory.record_site(node_, get_response_kind(request), response_->get_headers());
  remote_.site.record_response(response_->get_headers(), Clock::now());
}

void Remote::Attempt::check_history(const RemoteRequest& request) {
  const auto history = wire::HistoryIdentity::try_parse(
      response_->get_headers().find(wire::kHistoryHeader).value_or(""));
  const bool is_misdirected = response_->get_status() == wire::kOtherHistoryStatus &&
                              request_.headers.find(wire::kIfHistoryHeader);
  if (is_misdirected || (history && !remote_.directory.accept_response(
                                        node_, get_response_kind(request), *history))) {
    has_other_history_ = true;
    is_refused_ = true;
    throw Error(ErrorCode::unavailable,
                "{} serves another history than the one that this client has used at {}; if "
                "that is intended, make it the remote's URL",
                remote_.nodes.get_url(node_), net::strip_credentials(remote_.url));
  }
  if (history && get_response_kind(request) != ResponseKind::other &&
      node_ == remote_.directory.get_entry_node()) {
    remote_.has_entry_history = true;
  }
}

void Remote::Attempt::record_failure(const Error& error) {
  if (!is_refused_ && error.get_code() == ErrorCode::unavailable &&
      Clock::now() - get_last_activity_time() >= kMinSilenceDuration) {
    remote_.set_silent(node_, true);
  }
}

std::optional<FailureKind> Remote::Attempt::classify_failure(const Error& error) const {
  if (has_other_history_) {
    return FailureKind::foreign;
  }
  const ErrorCode code = error.get_code();
  if (!is_reachable_ && code == ErrorCode::permission_denied) {
    return FailureKind::untrusted;
  }
  const bool can_pass = is_refused_
                            ? RetryPolicy::is_transient(code)
                            : code == ErrorCode::unavailable || code == ErrorCode::corruption;
  if (!can_pass) {
    return std::nullopt;
  }
  // A longer timeout than the default is a request to wait through outages.
  if (is_refused_ && code == ErrorCode::unavailable && offline_seconds_ >= kMinOfflineSeconds &&
      remote_.options.retry_timeout <= kDefaultRetryTimeout) {
    return FailureKind::offline;
  }
  if (is_reachable_) {
    return FailureKind::failed;
  }
  return Clock::now() - start_time_ >= connect_timeout_ ? FailureKind::silent
                                                        : FailureKind::unreachable;
}

size_t Remote::Attempt::read(MutableByteView buffer) {
  return record_progress(response_->read(buffer));
}

void Remote::Attempt::read_body(Bytes& buffer) {
  buffer.clear();
  while (record_progress(response_->read_appending(buffer)) != 0) {
    if (buffer.size() > wire::kMaxResponseBytes) {
      throw Error(ErrorCode::limit_exceeded, "the response from {} exceeds the limit of {}",
                  request_.url, format_byte_count(wire::kMaxResponseBytes));
    }
  }
  response_.reset();
}

size_t Remote::Attempt::record_progress(size_t received_bytes) {
  remote_.received_bytes += received_bytes;
  last_progress_time_ = Clock::now();
  run_delay_callback_if_due();
  return received_bytes;
}

void Remote::Attempt::record_queue_position(uint64_t position) {
  is_reachable_ = true;
  is_node_busy_ = true;
  remote_.last_response_time = Clock::now();
  remote_.nodes.mark_busy(node_);
  remote_.nodes.record_queue_length(node_, position);
  if (remote_.options.on_queued) {
    remote_.options.on_queued(position);
  }
}

void Remote::Attempt::run_delay_callback_if_due() {
  if (delay_callback_ && Clock::now() - start_time_ >= callback_delay_) {
    std::exchange(delay_callback_, nullptr)();
  }
}

}  // namespace weir::client
