#include "replication/etcd/etcd_process.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>

#include "net/server/socket.h"
#include "platform/environment.h"
#include "platform/linux/system_call.h"
#include "replication/etcd/etcd_client.h"
#include "replication/etcd/workarounds/peer_sockets.h"
#include "replication/etcd/workarounds/tested_versions.h"
#include "util/retry.h"

namespace weir::replication {
namespace {

constexpr Milliseconds kShutdownTimeout{500};
constexpr Milliseconds kShutdownPollInterval{5};
constexpr uint64_t kMaxLogFileBytes = 16 * kMebibyte;
constexpr uint64_t kMaxOutputBytes = kMebibyte;
constexpr int kElectionTimeoutsPerPeerTimeout = 3;
constexpr int kHeartbeatsPerElectionTimeout = 10;

void add_tls_arguments(std::vector<std::string>& arguments, const net::TlsCredentials& tls) {
  for (const char* prefix : {"--", "--peer-"}) {
    arguments.push_back(fmt::format("{}cert-file={}", prefix, tls.certificate_file.string()));
    arguments.push_back(fmt::format("{}key-file={}", prefix, tls.key_file.string()));
    arguments.push_back(fmt::format("{}trusted-ca-file={}", prefix, tls.ca_file.string()));
    arguments.push_back(fmt::format("{}client-cert-auth=true", prefix));
  }
  // etcd would also require a peer's source address in its certificate, which fails for a secondary
  // address or NAT. The node's own port does not. The certificate's signature is still verified.
  arguments.emplace_back("--experimental-peer-skip-client-san-verification=true");
}

// Founding members must agree on each other's names, and a joining member knows only their URLs.
std::string make_member_name(const std::string& peer_url) {
  return net::Url::parse(peer_url).address.to_string();
}

std::string format_initial_cluster(const Member& self, const EtcdBootstrap& bootstrap) {
  std::string text = fmt::format("{}={}", make_member_name(self.etcd_peer_url), self.etcd_peer_url);
  for (const std::string& peer_url : bootstrap.other_peer_urls) {
    text += fmt::format(",{}={}", make_member_name(peer_url), peer_url);
  }
  return text;
}

std::vector<std::string> make_arguments(const ReplicaOptions& options,
                                        const EtcdBootstrap& bootstrap) {
  const net::Url peer_url = net::Url::parse(options.self.etcd_peer_url);
  const net::Address listen_address{options.etcd.peer_listen_host, peer_url.address.port};
  const Milliseconds election_timeout = options.etcd.election_timeout;
  std::vector<std::string> arguments = {
      find_etcd_program(options).string(),
      "--name=" + make_member_name(options.self.etcd_peer_url),
      "--data-dir=" + get_etcd_directory(options).string(),
      "--listen-client-urls=" + get_etcd_client_url(options),
      "--advertise-client-urls=" + get_etcd_client_url(options),
      fmt::format("--listen-peer-urls={}://{}", peer_url.scheme, listen_address.to_string()),
      "--initial-advertise-peer-urls=" + options.self.etcd_peer_url,
      "--initial-cluster=" + format_initial_cluster(options.self, bootstrap),
      fmt::format("--initial-cluster-state={}", bootstrap.is_new_cluster ? "new" : "existing"),
      "--initial-cluster-token=" + bootstrap.cluster_token,
      fmt::format("--election-timeout={}", election_timeout.count()),
      fmt::format("--heartbeat-interval={}",
                  election_timeout.count() / kHeartbeatsPerElectionTimeout),
      "--pre-vote=true",
      // The strict check refuses changes while any member is down. Here a voter is only ever added
      // as a learner, and the quorum is checked before one is removed.
      "--strict-reconfig-check=false",
      // etcd keeps this many Raft entries in memory.
      "--snapshot-count=5000",
      // With no quota, etcd never raises its NOSPACE alarm. See EtcdClient::append().
      "--quota-backend-bytes=-1",
      "--logger=zap",
      // At level warn, etcd logs a line about the client certificate for every write.
      "--log-level=error",
  };
  if (options.tls.has_certificate()) {
    add_tls_arguments(arguments, options.tls);
  }
  return arguments;
}

}  // namespace

Path get_etcd_directory(const ReplicaOptions& options) {
  return options.data_directory / "etcd";
}

Path get_etcd_log_path(const ReplicaOptions& options) {
  return options.data_directory / "etcd.log";
}

Path find_etcd_program(const ReplicaOptions& options) {
  const Path& program = options.etcd.program;
  std::vector<std::string> directories = {""};
  if (!program.has_parent_path()) {
    directories = absl::StrSplit(find_environment_variable("PATH").value_or("/usr/bin"), ':');
  }
  for (const std::string& directory : directories) {
    if (::access((directory / program).c_str(), X_OK) == 0) {
      check_etcd_version(directory / program);
      return directory / program;
    }
  }
  throw Error(ErrorCode::not_found, "cannot find the program {}; install the etcd-server package",
              program.string());
}

void check_etcd_ports(const ReplicaOptions& options) {
  net::listen_on(net::Url::parse(get_etcd_client_url(options)).address);
  net::listen_on(
      {options.etcd.peer_listen_host, net::Url::parse(options.self.etcd_peer_url).address.port});
}

std::optional<File> try_lock_etcd_directory(const ReplicaOptions& options) {
  File file = open_with_flags(options.data_directory / "etcd.lock", O_RDONLY | O_CREAT);
  return file.try_lock() ? std::optional(std::move(file)) : std::nullopt;
}

// The lock is passed as standard input, which etcd never reads or closes. The environment is not
// inherited: ETCD_* variables would override flags, and proxy variables would reroute Raft traffic.
EtcdProcess::EtcdProcess(const ReplicaOptions& options, const EtcdBootstrap& bootstrap,
                         const File& directory_lock)
    : log_file_(open_with_flags(get_etcd_log_path(options), O_RDWR | O_CREAT | O_APPEND)),
      process_({.arguments = make_arguments(options, bootstrap),
                .added_environment = get_etcd_environment(),
                .is_environment_inherited = false,
                .input_descriptor = directory_lock.get_descriptor(),
                .output_descriptor = log_file_.get_descriptor(),
                .error_descriptor = log_file_.get_descriptor(),
                .parent_death_signal = SIGKILL}) {}

EtcdProcess::~EtcdProcess() {
  process_.send_signal(SIGTERM);
  poll_until([this] { return process_.check_exit().has_value(); }, kShutdownTimeout,
             kShutdownPollInterval);
}

std::optional<ProcessExit> EtcdProcess::check_exit() {
  if (log_file_.get_size() > kMaxLogFileBytes) {
    log_file_.truncate(0);
    output_offset_ = 0;
  }
  return process_.check_exit();
}

Bytes EtcdProcess::read_output() const {
  const uint64_t size = log_file_.get_size();
  Bytes output(std::min(size - std::min(size, output_offset_), kMaxOutputBytes), '\0');
  log_file_.read_at(size - output.size(), output);
  return output;
}

void EtcdProcess::shorten_peer_timeouts(const ReplicaOptions& options) const {
  try {
    set_unacknowledged_data_timeout(
        process_.get_pid(), net::Url::parse(options.self.etcd_peer_url).address.port,
        kElectionTimeoutsPerPeerTimeout * options.etcd.election_timeout);
  } catch (const Error& error) {
    spdlog::info("removing a dead voter may pause the cluster for a few seconds: {}", error.what());
  }
}

void EtcdProcess::pause(Milliseconds duration, const std::stop_token& stop_token) const {
  process_.send_signal(SIGSTOP);
  sleep_unless_stopped(stop_token, duration);
  process_.send_signal(SIGCONT);
}

Milliseconds EtcdProcess::get_run_time() const {
  return std::chrono::duration_cast<Milliseconds>(Clock::now() - start_time_);
}

}  // namespace weir::replication
