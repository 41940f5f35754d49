#pragma once

#include <sys/types.h>

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "bench/engine/measure/samples.h"
#include "git/object_id.h"
#include "net/http_client.h"
#include "platform/file.h"

namespace weir::bench {

// One of `cluster_file` and `node_urls` is set.
struct DeploymentOptions {
  Path cluster_file;                   // From `weir-server dev-cluster` or the Git peer.
  std::vector<std::string> node_urls;  // SCHEME://HOST:PORT of each node of a Weir cluster.
  std::string repository = "bench";
};

// Totals over all nodes since they started. Subtract two readings. A node that is down counts as
// zero, so a difference is too low, though never negative, if a node stopped in between.
struct ServerUsage {
  double cpu_seconds = 0;  // Without etcd, unless the nodes run on this machine.
  uint64_t request_count = 0;
  uint64_t sent_bytes = 0;

  ServerUsage operator-(const ServerUsage& earlier) const {
    return {cpu_seconds - std::min(cpu_seconds, earlier.cpu_seconds),
            request_count - std::min(request_count, earlier.request_count),
            sent_bytes - std::min(sent_bytes, earlier.sent_bytes)};
  }
};

// The servers under test: a Weir cluster or the Git peer. Thread-safe.
class Deployment {
 public:
  // Makes no request. Clients get the authority and the token from GIT_SSL_CAINFO and WEIR_TOKEN,
  // which this sets if the cluster file names them, so construct it before any thread starts.
  // Throws invalid_input.
  explicit Deployment(const DeploymentOptions& options);

  size_t get_node_count() const { return node_urls_.size(); }
  const std::string& get_repository_name() const { return repository_; }
  const std::string& get_node_url(size_t node_index) const { return node_urls_.at(node_index); }
  // `node_index` wraps around.
  std::string get_repository_url(size_t node_index) const;
  const net::HttpClientOptions& get_http_options() const { return http_options_; }
  net::HttpClient& get_http_client() const { return *http_client_; }
  // The top process of each server, if they run on this machine.
  const std::vector<pid_t>& get_pids() const { return pids_; }

  // Creates the repository unless it exists.
  void create_repository(git::HashAlgorithm algorithm, std::string_view default_branch = {}) const;

  // CPU time includes etcd, or nginx, fcgiwrap and Git. Requests and bytes are those of clients.
  ServerUsage read_usage() const;

  // Waits, for a bounded time, until local servers have finished their background work, such as
  // indexing an upload.
  void wait_until_idle() const;

 private:
  struct GitPeer {
    Path access_log;
    Path cpu_log;
  };

  void load_cluster_file(const Path& path);
  void add_weir_usage(const std::string& node_url, ServerUsage& usage) const;
  void add_git_peer_usage(ServerUsage& usage) const;

  const std::string repository_;
  std::vector<std::string> node_urls_;
  std::vector<pid_t> pids_;
  std::optional<GitPeer> git_peer_;
  net::HttpClientOptions http_options_;
  std::unique_ptr<net::HttpClient> http_client_;
};

}  // namespace weir::bench
