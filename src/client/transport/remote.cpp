#include "client/transport/remote.h"

#include <algorithm>
#include <thread>

#include "client/transport/hedge.h"
#include "client/transport/node_file.h"
#include "client/transport/proximity.h"
#include "client/transport/retry_policy.h"
#include "net/address.h"
#include "wire/protocol.h"

namespace weir::client {
namespace {

// A download is hedged long before its timeout. A stream is not, so it fails over sooner.
constexpr Milliseconds kDownloadStallTimeout = std::chrono::seconds(30);
constexpr Milliseconds kStreamStallTimeout = std::chrono::seconds(10);

constexpr Milliseconds kOverloadedPenalty = std::chrono::seconds(1);
constexpr Milliseconds kFailurePenalty = std::chrono::seconds(15);

// Whether `error`, which ended `attempt`, is the node's or the network's fault and may pass.
bool is_retryable(const Error& error, bool is_refused) {
  if (is_refused) {
    return RetryPolicy::is_transient(error.get_code());
  }
  return error.get_code() == ErrorCode::unavailable || error.get_code() == ErrorCode::corruption;
}

// Requests carry credentials, so a node with another scheme, which may lack TLS, is not used.
std::vector<std::string> select_usable_urls(const std::vector<std::string>& urls,
                                            std::string_view scheme) {
  std::vector<std::string> origins;
  for (const std::string& url : urls) {
    try {
      const net::Url parsed = net::Url::parse(url);
      if (parsed.scheme == scheme) {
        origins.push_back(parsed.get_origin());
      }
    } catch (const Error&) {
      continue;  // One malformed URL does not spoil the others.
    }
  }
  return origins;
}

}  // namespace

Remote::Remote(std::string url, RemoteOptions options)
    : url_(std::move(url)), options_(std::move(options)), http_(options_.http) {
  const net::Url parsed = net::Url::parse(url_);
  if (parsed.path.empty()) {
    throw Error(ErrorCode::invalid_input, "the URL {} names no repository; expected {}/NAME.git",
                parsed.get_origin(), parsed.get_origin());
  }
  scheme_ = parsed.scheme;
  repository_path_ = parsed.path + (parsed.path.ends_with(".git") ? "" : ".git");
  nodes_.add_nodes({parsed.get_origin()});
  if (options_.uses_other_nodes && !options_.node_file.empty()) {
    nodes_.add_nodes(
        select_usable_urls(read_node_file(options_.node_file, parsed.get_origin()), scheme_));
  }
}

wire::RefList Remote::list_refs(const wire::RefsRequest& request) {
  discover_nodes();
  const Bytes body = request.encode();
  return download_message<wire::RefList>(
      {.endpoint = std::string(wire::kRefsEndpoint), .body = body});
}

void Remote::discover_nodes() {
  if (options_.uses_other_nodes && !is_discovery_started_.exchange(true)) {
    update_nodes();
  }
}

void Remote::update_nodes() {
  const size_t known_node_count = nodes_.get_count();
  std::vector<std::string> urls = ask_remembered_cluster();
  if (urls.empty()) {
    urls = download_node_urls();
  }
  nodes_.add_nodes(urls);
  if (!options_.node_file.empty() && !urls.empty()) {
    write_node_file(options_.node_file, nodes_.get_url(0), urls);
  }
  if (!options_.cluster_file.empty() && nodes_.get_count() > known_node_count && !urls.empty()) {
    update_cluster_file(options_.cluster_file, urls);
  }
  if (nodes_.get_count() > 1) {
    nodes_.set_near_nodes(find_near_nodes(nodes_.get_urls()));
  }
}

// A remembered address may belong to another cluster by now. So a node list counts only if it names
// the node in the URL, and the remembered nodes that it does not name are retired.
std::vector<std::string> Remote::ask_remembered_cluster() {
  if (options_.cluster_file.empty() || nodes_.get_count() > 1) {
    return {};
  }
  const std::string origin = nodes_.get_url(0);
  nodes_.add_nodes(select_usable_urls(read_cluster_file(options_.cluster_file, origin), scheme_));
  if (nodes_.get_count() == 1) {
    return {};
  }
  try {
    std::vector<std::string> urls = download_node_urls();
    if (std::ranges::count(urls, origin) > 0) {
      nodes_.retire_other_nodes(urls);
      return urls;
    }
  } catch (const Error& error) {
    if (RetryPolicy::is_transient(error.get_code())) {
      throw;
    }
  }
  nodes_.retire_other_nodes({origin});
  return {};
}

std::vector<std::string> Remote::download_node_urls() {
  const auto list = download_message<wire::NodeList>({std::string(wire::kNodesEndpoint)});
  return select_usable_urls(list.urls, scheme_);
}

void Remote::save_nodes(const Path& node_file) const {
  write_node_file(node_file, nodes_.get_url(0), nodes_.list_current_urls());
}

void Remote::download(const RemoteRequest& request, Bytes& buffer,
                      absl::FunctionRef<void(ByteView)> accept) {
  run_with_retries(request, [&](Attempt& attempt) {
    receive_hedged(request, attempt, buffer);
    if (request.affinity) {
      hedge_policy_.record_slice(Clock::now() - attempt.get_start_time());
    }
    accept(buffer);
  });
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

void Remote::avoid_preferred_node() {
  const NodeIndex node = *nodes_.acquire(std::nullopt, {});
  nodes_.release(node);
  nodes_.mark_unhealthy(node, kFailurePenalty);
}

void Remote::run_with_retries(const RemoteRequest& request, absl::FunctionRef<void(Attempt&)> run) {
  RetryPolicy policy(options_.retry_timeout);
  while (true) {
    const std::optional<NodeIndex> node =
        nodes_.acquire(request.affinity, policy.get_failed_nodes());
    if (!node) {
      std::this_thread::sleep_for(policy.finish_round());
      continue;
    }
    Attempt attempt(*this, *node, policy.get_connect_timeout());
    try {
      run(attempt);
      return;
    } catch (const Error& error) {
      if (!is_retryable(error, attempt.is_refused())) {
        throw;
      }
      mark_failed(*node, error.get_code());
      policy.record_failure(*node, error, attempt.is_reachable());
      ++retry_count_;
    }
  }
}

void Remote::receive_hedged(const RemoteRequest& request, Attempt& primary, Bytes& buffer) {
  Hedge hedge(*this, request, primary);
  try {
    primary.open(request, kDownloadStallTimeout);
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

void Remote::mark_failed(NodeIndex node, ErrorCode code) {
  nodes_.mark_unhealthy(node, code == ErrorCode::overloaded ? kOverloadedPenalty : kFailurePenalty);
}

RemoteStatistics& RemoteStatistics::operator+=(const RemoteStatistics& other) {
  request_count += other.request_count;
  retry_count += other.retry_count;
  hedge_count += other.hedge_count;
  sent_bytes += other.sent_bytes;
  received_bytes += other.received_bytes;
  return *this;
}

RemoteStatistics Remote::get_statistics() const {
  return {.request_count = request_count_,
          .retry_count = retry_count_,
          .hedge_count = hedge_count_,
          .sent_bytes = sent_bytes_,
          .received_bytes = received_bytes_};
}

}  // namespace weir::client
