#include "bench/engine/target/deployment.h"

#include <spdlog/spdlog.h>

#include <cstdlib>
#include <fstream>
#include <nlohmann/json.hpp>

#include "bench/engine/measure/process_usage.h"
#include "client/auth/http_settings.h"
#include "net/address.h"
#include "util/text.h"

namespace weir::bench {
namespace {

// One busy thread is above this, and the heartbeats of a small cluster are below it.
constexpr double kIdleCoreCount = 0.5;
constexpr Milliseconds kIdleWindow{1500};
constexpr Milliseconds kIdleTimeout = std::chrono::minutes(15);

constexpr std::string_view kRequestCountMetric = "weir_repository_requests_total ";
constexpr std::string_view kCpuMetric = "process_cpu_seconds_total ";
constexpr std::string_view kSentBytesMetric = "weir_repository_sent_bytes_total ";

// A header, unlike a credential helper, costs Git no process and no refused first request.
void pass_token_to_git() {
  if (const char* token = std::getenv("WEIR_TOKEN")) {
    setenv("GIT_CONFIG_VALUE_0", fmt::format("Authorization: Bearer {}", token).c_str(), 1);
    setenv("GIT_CONFIG_KEY_0", "http.extraHeader", 1);
    setenv("GIT_CONFIG_COUNT", "1", 1);
  }
}

}  // namespace

Deployment::Deployment(const DeploymentOptions& options) : repository_(options.repository) {
  for (const std::string& url : options.node_urls) {
    node_urls_.push_back(net::Url::parse(url).get_origin());
  }
  if (!options.cluster_file.empty()) {
    load_cluster_file(options.cluster_file);
  }
  if (node_urls_.empty()) {
    throw Error(ErrorCode::invalid_input, "no server is named: pass --cluster FILE or --url URL");
  }
  pass_token_to_git();
  http_options_ =
      client::load_http_settings(node_urls_.front(), client::Config::load_global()).client;
  http_client_ = std::make_unique<net::HttpClient>(http_options_);
}

void Deployment::load_cluster_file(const Path& path) {
  try {
    const Json cluster = Json::parse(read_file(path));
    for (const Json& node : cluster.at("nodes")) {
      node_urls_.push_back(node.at("url"));
      pids_.push_back(node.at("pid"));
    }
    if (const std::string ca_file = cluster.value("ca_file", ""); !ca_file.empty()) {
      setenv("GIT_SSL_CAINFO", ca_file.c_str(), 1);
    }
    if (const std::string token_file = cluster.value("token_file", ""); !token_file.empty()) {
      const Bytes text = read_file(token_file);
      setenv("WEIR_TOKEN", text.substr(0, text.find('\n')).c_str(), 1);
    }
    if (const auto peer = cluster.find("git_peer"); peer != cluster.end()) {
      git_peer_ = {.access_log = peer->at("access_log").get<std::string>(),
                   .cpu_log = peer->at("cpu_log").get<std::string>()};
      pids_.push_back(peer->at("fcgiwrap_pid"));
    }
  } catch (const Json::exception& error) {
    throw Error(ErrorCode::invalid_input, "{} is not a valid cluster file: {}",
                quote_text(path.string()), escape_text(error.what()));
  }
}

std::string Deployment::get_repository_url(size_t node_index) const {
  return fmt::format("{}/{}.git", node_urls_[node_index % node_urls_.size()], repository_);
}

void Deployment::create_repository(git::HashAlgorithm algorithm,
                                   std::string_view default_branch) const {
  const net::ClientResponse advertisement =
      http_client_->send({.url = get_repository_url(0) + "/info/refs?service=git-upload-pack",
                          .headers = {{"Git-Protocol", "version=2"}},
                          .is_error_status_accepted = true});
  if (advertisement.status == net::get_http_status(ErrorCode::not_found) && !git_peer_) {
    Json body{{"name", repository_}, {"object_format", git::to_string(algorithm)}};
    if (!default_branch.empty()) {
      body["default_branch"] = default_branch;
    }
    http_client_->send({.method = "POST",
                        .url = node_urls_.front() + "/admin/v1/repositories",
                        .headers = {{"Content-Type", net::kJsonContentType}},
                        .body = body.dump()});
    // The next run moves the default branch back.
    http_client_->send({.method = "DELETE",
                        .url = fmt::format("{}/admin/v1/repositories/{}/protections",
                                           node_urls_.front(), repository_),
                        .headers = {{"Content-Type", net::kJsonContentType}},
                        .body = Json{{"pattern", "HEAD"}}.dump()});
  }
}

ServerUsage Deployment::read_usage() const {
  ServerUsage usage{.cpu_seconds = read_cpu_seconds(pids_)};
  if (git_peer_) {
    add_git_peer_usage(usage);
    return usage;
  }
  for (const std::string& url : node_urls_) {
    try {
      add_weir_usage(url, usage);
    } catch (const Error& error) {
      spdlog::warn("the usage figures lack node {}: {}", url, error.what());
    }
  }
  return usage;
}

void Deployment::wait_until_idle() const {
  const Deadline deadline = get_deadline_after(kIdleTimeout);
  double busy_core_count = 0;
  do {
    const Clock::time_point start = Clock::now();
    const double cpu_before = read_cpu_seconds(pids_);
    std::this_thread::sleep_for(kIdleWindow);
    busy_core_count = (read_cpu_seconds(pids_) - cpu_before) / get_seconds_since(start);
  } while (busy_core_count > kIdleCoreCount && Clock::now() < deadline);
}

void Deployment::add_weir_usage(const std::string& node_url, ServerUsage& usage) const {
  const Bytes metrics = http_client_->send({.url = node_url + "/metrics"}).body;
  for (const std::string_view line : split_trimmed_lines(metrics)) {
    const auto parse_value = [&] { return std::stod(std::string(line.substr(line.rfind(' ')))); };
    if (line.starts_with(kRequestCountMetric)) {
      usage.request_count += static_cast<uint64_t>(parse_value());
    } else if (line.starts_with(kSentBytesMetric)) {
      usage.sent_bytes += static_cast<uint64_t>(parse_value());
    } else if (line.starts_with(kCpuMetric) && pids_.empty()) {
      usage.cpu_seconds += parse_value();
    }
  }
}

void Deployment::add_git_peer_usage(ServerUsage& usage) const {
  std::ifstream access_log(git_peer_->access_log);
  for (uint64_t byte_count = 0; access_log >> byte_count;) {
    ++usage.request_count;
    usage.sent_bytes += byte_count;
  }
  // Each request adds four times such as "0m0.012s": user and system time of the wrapper, which
  // exists only for this measurement, and then of Git.
  std::ifstream cpu_log(git_peer_->cpu_log);
  int minutes = 0;
  double seconds = 0;
  char unit = 0;
  for (size_t index = 0; cpu_log >> minutes >> unit >> seconds >> unit; ++index) {
    usage.cpu_seconds += index % 4 >= 2 ? 60 * minutes + seconds : 0;
  }
}

}  // namespace weir::bench
