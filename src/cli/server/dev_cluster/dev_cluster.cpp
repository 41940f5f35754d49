#include "cli/server/dev_cluster/dev_cluster.h"

#include <deque>
#include <nlohmann/json.hpp>

#include "cli/server/dev_cluster/node_process.h"
#include "cli/server/dev_cluster/object_store_process.h"
#include "cli/server/setup/administrator_token.h"
#include "net/http_client.h"
#include "platform/stop_signal.h"
#include "replication/model/repositories.h"
#include "replication/rejoin/membership_file.h"
#include "util/text.h"

namespace weir::cli {
namespace {

using namespace std::chrono_literals;

constexpr Milliseconds kReadyPollInterval = 25ms;
constexpr Milliseconds kReadyTimeout = 10min;
constexpr Milliseconds kExitPollInterval = 100ms;

File lock_cluster_directory(const Path& directory) {
  create_directories_durably(directory);
  File lock = File::open(directory / "lock", OpenMode::read_write_or_create);
  if (!lock.try_lock()) {
    throw Error(ErrorCode::conflict, "a cluster is already running in {}", directory.string());
  }
  return lock;
}

std::string read_last_line(const Path& path) {
  const Bytes text = read_file(path);
  std::vector<std::string_view> lines = split_trimmed_lines(text);
  std::erase(lines, "");
  return lines.empty() ? "" : std::string(lines.back());
}

class DevCluster {
 public:
  DevCluster(const Path& directory, const DevClusterOptions& options)
      : manifest_path_(directory / "cluster.json"),
        token_path_(directory / "admin-token"),
        directory_lock_(lock_cluster_directory(directory)),
        layout_(prepare_cluster_layout(directory, options)),
        http_({.tls = layout_.nodes.front().config.replica.tls}) {
    std::filesystem::remove(manifest_path_);
    if (layout_.has_object_store) {
      object_store_.emplace(directory, layout_.ports);
    }
    for (const LocalNode& node : layout_.nodes) {
      // The directory holds the whole cluster, and may have been moved.
      replication::MembershipFile(node.config.replica).accept_copy();
      processes_.emplace_back(node);
    }
  }

  DevCluster(DevCluster&&) = delete;

  // The nodes drain at the same time; then each process's destructor waits for its node.
  ~DevCluster() {
    for (NodeProcess& process : processes_) {
      process.request_stop();
    }
  }

  // Returns false if a stop signal comes first.
  bool wait_until_ready() {
    const Deadline deadline = get_deadline_after(kReadyTimeout);
    for (const LocalNode& node : layout_.nodes) {
      while (!is_ready(node)) {
        check_processes();
        if (Clock::now() > deadline) {
          throw Error(ErrorCode::unavailable, "{} is not ready after {}; see {}", get_name(node),
                      format_duration(kReadyTimeout), node.log_path.string());
        }
        if (wait_for_stop_signal(kReadyPollInterval)) {
          return false;
        }
      }
    }
    while (object_store_ && !object_store_->try_write()) {
      if (Clock::now() > deadline) {
        throw Error(ErrorCode::unavailable, "the object store is not ready after {}",
                    format_duration(kReadyTimeout));
      }
      if (wait_for_stop_signal(kExitPollInterval)) {
        return false;
      }
    }
    check_processes();
    return true;
  }

  // The store of a development cluster is as durable as its voters, which share its disk.
  void enable_object_store() {
    const std::string body = nlohmann::json{{"is_enabled", true}, {"is_redundant", true}}.dump();
    http_.send({.method = "PUT", .url = get_first_url() + "/admin/v1/object-store", .body = body});
  }

  void create_repository(const std::string& name) {
    const std::string body = nlohmann::json{{"name", name}}.dump();
    try {
      http_.send(
          {.method = "POST", .url = get_first_url() + "/admin/v1/repositories", .body = body});
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::conflict) {
        throw;
      }
    }
  }

  void write_token() const {
    if (!get_first_config().is_authentication_disabled) {
      const std::string token = create_administrator_token(get_first_config(), "admin", "90d");
      write_file_atomically(token_path_, token + "\n", kPrivatePermissions);
    }
  }

  void write_manifest() const {
    nlohmann::ordered_json nodes;
    for (size_t index = 0; index < layout_.nodes.size(); ++index) {
      const LocalNode& node = layout_.nodes[index];
      const replication::ReplicaOptions& options = node.config.replica;
      nodes.push_back({{"name", options.self.name},
                       {"role", to_string(options.self.role)},
                       {"url", options.self.url},
                       {"pid", processes_[index].get_pid()},
                       {"data_dir", options.data_directory},
                       {"config", node.config_path}});
    }
    nlohmann::ordered_json manifest{{"nodes", nodes}};
    if (!get_first_config().is_authentication_disabled) {
      manifest["ca_file"] = get_first_config().replica.tls.ca_file;
      manifest["token_file"] = token_path_;
    }
    if (object_store_) {
      manifest["object_store"] = {{"url", object_store_->get_url()}};
    }
    write_file_atomically(manifest_path_, manifest.dump(2) + "\n");
  }

  void print_summary(const std::vector<std::string>& repository_names) const {
    for (const LocalNode& node : layout_.nodes) {
      fmt::print("{:<8} {}  log: {}\n", get_name(node), node.config.replica.self.url,
                 node.log_path.string());
    }
    for (const std::string& name : repository_names) {
      fmt::print("Repository: {}/{}.git\n", get_first_url(), name);
    }
    fmt::print("Web interface: {}/\n", get_first_url());
    if (!get_first_config().is_authentication_disabled) {
      fmt::print(
          "For clients: export GIT_SSL_CAINFO={} WEIR_TOKEN=$(cat {})\n"
          "When stock Git asks, give any user name, and that token as the password.\n",
          get_first_config().replica.tls.ca_file.string(), token_path_.string());
    }
    fmt::print("The cluster is ready; see {}. Ctrl-C stops it.\n", manifest_path_.string());
    std::fflush(stdout);
  }

  // Reports each node that exits, and does not restart it.
  void run_until_stop_signal() {
    std::vector<bool> is_reported(processes_.size());
    while (!wait_for_stop_signal(kExitPollInterval)) {
      for (size_t index = 0; index < processes_.size(); ++index) {
        if (!is_reported[index] && !processes_[index].is_running()) {
          is_reported[index] = true;
          const LocalNode& node = layout_.nodes[index];
          fmt::print("{} has exited. To start it: weir-server run --config {}\n", get_name(node),
                     node.config_path.string());
          std::fflush(stdout);
        }
      }
    }
  }

 private:
  static const std::string& get_name(const LocalNode& node) {
    return node.config.replica.self.name;
  }
  const server::NodeConfig& get_first_config() const { return layout_.nodes.front().config; }
  const std::string& get_first_url() const { return get_first_config().replica.self.url; }

  bool is_ready(const LocalNode& node) {
    try {
      http_.send({.url = node.config.replica.self.url + "/readyz"});
      return true;
    } catch (const Error&) {
      return false;
    }
  }

  void check_processes() {
    for (size_t index = 0; index < processes_.size(); ++index) {
      if (!processes_[index].is_running()) {
        const LocalNode& node = layout_.nodes[index];
        throw Error(ErrorCode::unavailable, "{} exited during the start; {} ends with: {}",
                    get_name(node), node.log_path.string(), read_last_line(node.log_path));
      }
    }
  }

  const Path manifest_path_;
  const Path token_path_;
  const File directory_lock_;
  const ClusterLayout layout_;
  net::HttpClient http_;
  std::optional<ObjectStoreProcess> object_store_;
  std::deque<NodeProcess> processes_;  // In the order of layout_.nodes.
};

}  // namespace

void run_dev_cluster(const DevClusterOptions& options) {
  for (const std::string& name : options.repository_names) {
    replication::check_repository_name(name);
  }
  catch_stop_signals();
  DevCluster cluster(absolute(options.directory).lexically_normal(), options);
  if (!cluster.wait_until_ready()) {
    return;
  }
  for (const std::string& name : options.repository_names) {
    cluster.create_repository(name);
  }
  if (options.has_object_store) {
    cluster.enable_object_store();
  }
  cluster.write_token();
  cluster.write_manifest();
  cluster.print_summary(options.repository_names);
  cluster.run_until_stop_signal();
}

}  // namespace weir::cli
