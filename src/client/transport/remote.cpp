#include "client/transport/remote.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "client/transport/hedge.h"
#include "client/transport/retry_policy.h"
#include "client/transport/transfer_permit.h"
#include "net/queue_progress.h"
#include "net/write_outcome.h"
#include "wire/protocol.h"

namespace weir::client {
namespace {

// A download is hedged long before its timeout. A stream is not, so it fails over sooner.
constexpr Milliseconds kDownloadStallTimeout = std::chrono::seconds(30);
// What a download gets once the retry timeout is used up. It is far above a node's keepalive
// interval.
constexpr Milliseconds kMinDownloadStallTimeout = std::chrono::seconds(5);
// The same for a node that has been silent during the request.
constexpr Milliseconds kMinSilentNodeTimeout = std::chrono::seconds(1);
constexpr Milliseconds kStreamStallTimeout = std::chrono::seconds(10);

constexpr Milliseconds kRecentContactPeriod = std::chrono::minutes(1);
// A near node's kernel answers at once, so the first one of several gets little time.
constexpr Milliseconds kFirstChoiceConnectTimeout{500};
// At a distance, parallel connections hide round trips, slow start and lost packets. The link of a
// busy node adds to the time.
constexpr Milliseconds kMaxNearRoundTripTime{15};
constexpr Milliseconds kMaxBusyNearRoundTripTime{60};
constexpr int kMaxRedirectCount = 20;
// For the connection, and again for the response. Each write waits this long for a silent entry
// node.
constexpr Milliseconds kEntryNodeTimeout = std::chrono::seconds(2);

std::vector<NodeIndex> list_excluded_nodes(const NodeSet& nodes, const RemoteRequest& request) {
  std::vector<NodeIndex> excluded;
  if (!request.node_urls) {
    return excluded;
  }
  const std::vector<std::string> urls = nodes.get_urls();
  for (NodeIndex node = 0; node < urls.size(); ++node) {
    if (std::ranges::count(*request.node_urls, urls[node]) == 0) {
      excluded.push_back(node);
    }
  }
  return excluded;
}

}  // namespace

// What distinguishes a download from a stream.
struct Remote::DownloadState {
  TransferPermit& permit;
  SyncStart sync_start;
  bool is_bulk = false;
  bool waits_for_site = false;  // Many clients may need its bytes, which should cross a link once.
};

Remote::Remote(std::string url, RemoteOptions options)
    : state_(std::make_shared<State>(std::move(url), std::move(options))) {}

Remote Remote::with_stop_token(std::stop_token stop_token) const {
  Remote copy = *this;
  copy.stop_token_ = std::move(stop_token);
  return copy;
}

Remote Remote::for_fallback(Clock::time_point start_time) const {
  Remote copy = *this;
  copy.spent_retry_time_ = std::chrono::floor<Milliseconds>(Clock::now() - start_time);
  return copy;
}

Remote Remote::for_transfer(bool is_small) const {
  const Milliseconds max_time =
      state_->nodes.has_busy_node() ? kMaxBusyNearRoundTripTime : kMaxNearRoundTripTime;
  const bool is_serial = is_small && get_round_trip_time() <= max_time;
  Remote copy = *this;
  copy.queue_ = is_serial ? std::make_shared<TransferQueue>() : nullptr;
  copy.is_large_transfer_ = !is_small;
  return copy;
}

bool Remote::uses_one_connection() const {
  return queue_ != nullptr;
}

void Remote::check_not_cancelled() const {
  if (stop_token_.stop_requested()) {
    throw Error(ErrorCode::unavailable, "the transfer was cancelled");
  }
}

wire::RefList Remote::list_refs(const wire::RefsRequest& request) {
  discover_nodes();
  const Bytes body = request.encode();
  return download_message<wire::RefList>(
      {.endpoint = std::string(wire::kRefsEndpoint), .body = body});
}

void Remote::discover_nodes() {
  state_->directory.refresh(
      [&] { return download_message<wire::NodeList>({std::string(wire::kNodesEndpoint)}).urls; });
}

void Remote::verify_entry_history() {
  if (state_->nodes.get_count() == 1 || state_->has_entry_history) {
    return;
  }
  const std::stop_token redirect_token = state_->get_redirect_token();
  const RemoteRequest request{
      .endpoint = std::string(wire::kNodesEndpoint),
      .node_urls = {{state_->nodes.get_url(state_->directory.get_entry_node())}}};
  const NodeIndex node = acquire_node(request, create_retry_policy(), /*is_serial=*/true).value();
  Attempt attempt(*state_, node, redirect_token, kEntryNodeTimeout);
  const std::stop_callback cancellation(stop_token_, [&] { attempt.cancel(); });
  try {
    attempt.open(request, kEntryNodeTimeout);
    Bytes body;
    attempt.read_body(body);
  } catch (const Error& error) {
    if (attempt.get_redirect_url() && state_->options.follows_redirects) {
      state_->follow_redirect(attempt);
    } else if (attempt.classify_failure(error)) {
      state_->mark_failed(node, error.get_code());
    } else {
      throw;
    }
  }
}

void Remote::download(const RemoteRequest& request, Bytes& buffer,
                      absl::FunctionRef<void(ByteView)> accept) {
  const bool is_bulk = request.is_bulk || is_large_transfer_;
  RemoteRequest sized_request = request;
  sized_request.headers.set(net::kTransferSizeHeader,
                            is_bulk ? net::kLargeTransferValue : net::kSmallTransferValue);
  // A repetition waits on any node, since the others may be unreachable.
  std::optional<RemoteRequest> first_request;
  const bool reads_refs = request.endpoint == wire::kRefsEndpoint;
  if ((request.prefers_current_node || reads_refs) && state_->nodes.get_count() > 1) {
    first_request.emplace(sized_request)
        .headers.set(reads_refs ? wire::kIfHealthyHeader : wire::kIfCurrentHeader, "1");
  }
  TransferPermit permit(queue_.get());
  const DownloadState download{permit, state_->sync_timer.begin_download({}), is_bulk,
                               /*waits_for_site=*/is_bulk || request.affinity};
  const absl::Cleanup end_download = [&] { state_->sync_timer.end_download(Clock::now()); };
  const auto receive = [&](Attempt& attempt) {
    const std::optional<RemoteRequest> conditional = std::exchange(first_request, std::nullopt);
    receive_hedged(conditional ? *conditional : sized_request, attempt,
                   /*is_spread=*/request.affinity && !permit.is_held(), buffer);
    if (request.affinity) {
      state_->hedge_policy.record_slice(Clock::now() - attempt.get_start_time());
    }
    permit.release();
    attempt.release_bulk_slot();
    accept(buffer);
  };
  try {
    run_with_retries(request, receive, download);
  } catch (const Error& error) {
    if (is_outage(error.get_code())) {
      permit.record_outage(error);
    }
    throw;
  }
}

Bytes Remote::call_owner(std::string_view endpoint, ByteView body, uint64_t affinity,
                         Milliseconds stall_timeout) {
  discover_nodes();
  const RemoteRequest request{
      .endpoint = std::string(endpoint), .body = body, .affinity = affinity, .needs_owner = true};
  const Clock::time_point start_time = Clock::now();
  Bytes response;
  run_with_retries(request, [&](Attempt& attempt) {
    // If every node needs longer than `stall_timeout`, a fixed one would never succeed.
    const auto elapsed = std::chrono::floor<Milliseconds>(Clock::now() - start_time);
    attempt.open(request, std::max(stall_timeout, std::min(elapsed, kDownloadStallTimeout)));
    attempt.read_body(response);
  });
  return response;
}

void Remote::stream(const RemoteRequest& request, absl::FunctionRef<void(Source&)> read) {
  RemoteRequest repetition = request;
  repetition.headers.set(wire::kRepeatedHeader, "1");
  bool is_repeated = false;
  run_with_retries(request, [&](Attempt& attempt) {
    attempt.open(std::exchange(is_repeated, true) ? repetition : request,
                 request.stall_timeout.value_or(kStreamStallTimeout));
    read(attempt);
  });
}

void Remote::stream_write(RemoteRequest request, std::string_view subject,
                          absl::FunctionRef<void(Source&)> read) {
  request.is_write = true;
  bool may_have_effect = false;
  try {
    run_with_retries(request, [&](Attempt& attempt) {
      const absl::Cleanup record_copy = [&] { may_have_effect |= attempt.may_have_effect(); };
      // Also after a refusal: an edge of release 0.3.0 passes one on while its first copy is
      // pending.
      const RemoteRequest copy = request;
      request.headers.set(wire::kRepeatedHeader, "1");
      attempt.open(copy, request.stall_timeout.value_or(kStreamStallTimeout));
      read(attempt);
    });
  } catch (const Error& error) {
    throw may_have_effect ? net::make_unknown_outcome_error(subject, error) : error;
  }
}

void Remote::stream(const RemoteRequest& request, absl::FunctionRef<Bytes()> make_body,
                    absl::FunctionRef<void(Source&)> read) {
  RemoteRequest current = request;
  Bytes body;
  run_with_retries(request, [&](Attempt& attempt) {
    body = make_body();
    current.body = body;
    attempt.open(current, request.stall_timeout.value_or(kStreamStallTimeout));
    read(attempt);
  });
}

void Remote::run_operation(absl::FunctionRef<void(bool is_repeated)> operation,
                           absl::FunctionRef<RetryAction(const Error&)> choose_action) {
  OperationRetryPolicy policy;
  for (bool is_repeated = false;; is_repeated = true) {
    try {
      operation(is_repeated);
      return;
    } catch (const Error& error) {
      const RetryAction action = choose_action(error);
      const std::optional<Milliseconds> delay = policy.record_failure(action);
      if (!delay) {
        throw;
      }
      if (action == RetryAction::other_node) {
        avoid_preferred_node();
      }
      sleep_unless_stopped(stop_token_, *delay);
      check_not_cancelled();
    }
  }
}

void Remote::avoid_preferred_node() {
  const NodeIndex node = *state_->nodes.acquire(std::nullopt, {});
  state_->nodes.release(node);
  state_->nodes.mark_unhealthy(node, State::kFailurePenalty);
  state_->directory.leave_site(node);
}

void Remote::run_with_retries(const RemoteRequest& request, absl::FunctionRef<void(Attempt&)> run) {
  TransferPermit permit;
  run_with_retries(request, run, {permit});
}

void Remote::run_with_retries(const RemoteRequest& request, absl::FunctionRef<void(Attempt&)> run,
                              const DownloadState& download) {
  TransferPermit& permit = download.permit;
  RetryPolicy policy = create_retry_policy();
  int redirect_count = 0;
  const Clock::time_point start_time = Clock::now() - spent_retry_time_;
  bool has_other_choice = state_->nodes.get_count() > 1 && !request.needs_owner;
  while (true) {
    if (permit.acquire()) {
      policy = create_retry_policy();  // The wait for the first permit does not count as retrying.
    }
    check_not_cancelled();
    const std::stop_token redirect_token = state_->get_redirect_token();
    const bool is_site_bound = download.waits_for_site && policy.may_wait_for_site() &&
                               state_->directory.get_site_nodes().is_exclusive(get_unix_time());
    const std::optional<NodeIndex> node =
        acquire_node(request, policy, permit.is_held(), download.is_bulk, is_site_bound);
    if (!node) {
      const Milliseconds delay = is_site_bound ? policy.finish_site_round() : policy.finish_round();
      sleep_unless_stopped(stop_token_,
                           std::min<Clock::duration>(delay, request.deadline - Clock::now()));
      continue;
    }
    const bool is_entry_node = *node == state_->directory.get_entry_node();
    const bool is_first_choice = std::exchange(has_other_choice, false);
    const Milliseconds remaining_time = policy.get_remaining_time();
    // A node that has been silent to this request, or to its hedge, gets no time past the timeout.
    const bool was_silent =
        !request.is_write && std::ranges::count(state_->list_silent_nodes(start_time), *node) > 0;
    if (was_silent && remaining_time <= Milliseconds(0)) {
      if (download.is_bulk) {
        state_->nodes.release_bulk(*node);
      }
      state_->nodes.release(*node);
      policy.record_failure(
          *node,
          Error(ErrorCode::unavailable, "{} has not answered within weir.retryTimeout",
                state_->nodes.get_url(*node)),
          FailureKind::silent);
      continue;
    }
    const Milliseconds max_timeout =
        std::max(remaining_time, was_silent ? kMinSilentNodeTimeout : kMinDownloadStallTimeout);
    const Milliseconds connect_timeout =
        is_first_choice ? kFirstChoiceConnectTimeout : policy.get_connect_timeout();
    Attempt attempt(*state_, *node, redirect_token,
                    was_silent ? std::min(connect_timeout, max_timeout) : connect_timeout);
    attempt.set_remaining_retry_time(max_timeout);
    attempt.set_sync_start(download.sync_start);
    attempt.set_site_bound(is_site_bound);
    attempt.set_bulk_slot(download.is_bulk);
    const std::stop_callback cancellation(stop_token_, [&] { attempt.cancel(); });
    try {
      run(attempt);
      return;
    } catch (const Error& error) {
      check_not_cancelled();
      attempt.record_failure(error);
      if (attempt.get_redirect_url() && state_->options.follows_redirects &&
          ++redirect_count <= kMaxRedirectCount) {
        state_->follow_redirect(attempt);
        continue;
      }
      const std::optional<FailureKind> kind = attempt.classify_failure(error);
      if (!kind || Clock::now() >= request.deadline) {
        throw;
      }
      if (redirect_token.stop_requested()) {
        continue;
      }
      if (!attempt.is_site_offline()) {  // Otherwise it is still the best node for content.
        state_->mark_failed(*node, error.get_code());
      }
      if (error.get_code() == ErrorCode::overloaded && download.is_bulk) {
        state_->nodes.record_queue_length(*node, SIZE_MAX);
      }
      if (is_first_choice && kind == FailureKind::silent) {
        continue;  // It gets the full time after the other nodes.
      }
      // Behind a proxy, only the entry node need have a certificate that this client trusts.
      const bool is_other_untrusted = kind == FailureKind::untrusted && !is_entry_node;
      const bool may_have_stalled =
          kind == FailureKind::failed && error.get_code() == ErrorCode::unavailable;
      policy.record_failure(
          *node, error, is_other_untrusted ? FailureKind::unreachable : *kind,
          may_have_stalled ? Clock::now() - attempt.get_last_activity_time() : Clock::duration());
      if (attempt.is_queue_advancing()) {
        policy.reset_timeout();  // As with a slow download, only a stall is a reason to give up.
      }
      ++state_->retry_count;
    }
  }
}

RetryPolicy Remote::create_retry_policy() const {
  return RetryPolicy(state_->options.retry_timeout - spent_retry_time_,
                     state_->last_response_time.load() > Clock::now() - kRecentContactPeriod);
}

std::optional<NodeIndex> Remote::acquire_node(const RemoteRequest& request,
                                              const RetryPolicy& policy, bool is_serial,
                                              bool is_bulk, bool is_site_bound) {
  std::vector<NodeIndex> excluded = list_excluded_nodes(state_->nodes, request);
  std::ranges::copy(policy.get_failed_nodes(), std::back_inserter(excluded));
  std::ranges::copy(state_->offline_nodes.list_unreachable_nodes(state_->directory),
                    std::back_inserter(excluded));
  if (is_site_bound) {
    std::ranges::copy(state_->list_other_site_nodes(), std::back_inserter(excluded));
  }
  const std::optional<uint64_t> affinity = is_serial ? std::nullopt : request.affinity;
  std::optional<NodeIndex> node;
  if (is_bulk) {
    node = state_->nodes.acquire_bulk(affinity, excluded, stop_token_);
  } else if (request.needs_owner) {
    node = state_->nodes.acquire_owner(*request.affinity, excluded);
  } else {
    node = state_->nodes.acquire(affinity, excluded);
  }
  if (!node && policy.get_failed_nodes().empty()) {
    if (is_site_bound) {
      return acquire_node(request, policy, is_serial, is_bulk);  // The site's nodes are retired.
    }
    throw Error(ErrorCode::unavailable, "this client reaches no node that can answer {}",
                request.endpoint);
  }
  return node;
}

void Remote::receive_hedged(const RemoteRequest& request, Attempt& primary, bool is_spread,
                            Bytes& buffer) {
  Hedge hedge(*state_, request, primary, is_spread);
  try {
    primary.open(request, std::min(primary.get_remaining_retry_time(), kDownloadStallTimeout));
    primary.read_body(buffer);
  } catch (const Error&) {
    std::optional<Hedge::Answer> answer = hedge.take_answer();
    if (!answer) {
      throw;
    }
    if (const auto* error = std::get_if<Error>(&*answer)) {
      throw Error(*error);
    }
    buffer = std::get<Bytes>(std::move(*answer));
  }
}

Clock::duration Remote::get_round_trip_time() const {
  const std::scoped_lock lock(state_->round_trip_mutex);
  return state_->round_trip_times.empty() ? Clock::duration::max()
                                          : std::ranges::min(state_->round_trip_times);
}

std::optional<SiteReport> Remote::find_site_report() const {
  return state_->site.find_report(Clock::now());
}

const std::string& Remote::get_url() const {
  return state_->url;
}

RemoteStatistics& RemoteStatistics::operator+=(const RemoteStatistics& other) {
  request_count += other.request_count;
  retry_count += other.retry_count;
  hedge_count += other.hedge_count;
  sent_write_count += other.sent_write_count;
  sent_bytes += other.sent_bytes;
  received_bytes += other.received_bytes;
  peer_received_bytes += other.peer_received_bytes;
  return *this;
}

RemoteStatistics Remote::get_statistics() const {
  return {.request_count = state_->request_count,
          .retry_count = state_->retry_count,
          .hedge_count = state_->hedge_count,
          .sent_write_count = state_->sent_write_count,
          .sent_bytes = state_->sent_bytes,
          .received_bytes = state_->received_bytes};
}

}  // namespace weir::client
