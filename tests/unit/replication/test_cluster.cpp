#include "replication/test_cluster.h"

#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <random>

#include "net/certificate_authority.h"
#include "platform/threads.h"

namespace weir::replication {
namespace {

// tests/support/ports.py lists the ranges of the other tests.
constexpr uint16_t kMinPort = 7'000;
constexpr uint16_t kPortCount = 2'000;

bool is_port_free(uint16_t port) {
  const FileDescriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const sockaddr_in address{
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  return ::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
}

// A node binds its ports long after they are chosen. An abstract socket keeps other test processes
// from choosing `port` until this one ends.
bool try_reserve_port(uint16_t port) {
  static std::vector<FileDescriptor> reservations;
  FileDescriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(&address.sun_path[1], "weir-unit-test-port-{}", port);
  if (::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
    return false;
  }
  reservations.push_back(std::move(socket));
  return true;
}

uint16_t allocate_port() {
  static unsigned next_offset = std::random_device()() % kPortCount;
  for (uint16_t attempt = 0; attempt < kPortCount; ++attempt) {
    const uint16_t port = kMinPort + next_offset++ % kPortCount;
    if (is_port_free(port) && try_reserve_port(port)) {
      return port;
    }
  }
  throw Error(ErrorCode::unavailable, "no port is free");
}

}  // namespace

void wait_until(absl::FunctionRef<bool()> condition, std::string_view description) {
  const Deadline deadline = get_deadline_after(kTestTimeout);
  while (!condition()) {
    if (Clock::now() > deadline) {
      throw Error(ErrorCode::unavailable, "timed out waiting until {}", description);
    }
    std::this_thread::sleep_for(Milliseconds(10));
  }
}

TestCluster::TestCluster(const Options& options) : options_(options) {
  std::vector<Member> voters;
  voters.reserve(options.voter_count);
  for (size_t index = 0; index < options.voter_count; ++index) {
    voters.push_back(get_options(add_node(Role::voter)).self);
  }
  for (Node& node : nodes_) {
    node.options.initial_voters = voters;
  }
  for (size_t index = 0; index < options.edge_count; ++index) {
    add_node(Role::edge);
  }
  for (size_t index = 0; index < nodes_.size(); ++index) {
    start_node(index);
  }
  for (size_t index = 0; index < nodes_.size(); ++index) {
    wait_until([&] { return get_membership(*read_state(index)).members.size() == nodes_.size(); },
               "all nodes are listed");
  }
}

TestCluster::~TestCluster() {
  run_on_threads(nodes_.size(), nodes_.size(), [&](size_t index) { stop_node(index); });
}

size_t TestCluster::add_node(Role role) {
  const auto allocate_url = [&] {
    return fmt::format("{}://127.0.0.1:{}", options_.has_tls ? "https" : "http", allocate_port());
  };
  const std::string name = fmt::format("node-{}", nodes_.size());
  ReplicaOptions options{
      .self = {name, role, allocate_url(), role == Role::voter ? allocate_url() : ""},
      .initial_voters = nodes_.empty() ? std::vector<Member>() : get_options(0).initial_voters,
      .data_directory = directory_.get_path() / name,
      .runtime_directory = directory_.get_path() / "runtime",
      .etcd = {.client_port = allocate_port(), .quota_bytes = options_.etcd_quota_bytes},
      .retained_entry_count = options_.retained_entry_count};
  if (options_.has_tls) {
    const Path tls_directory = directory_.get_path() / (name + "-tls");
    create_directories_durably(tls_directory);
    options.tls = net::CertificateAuthority(directory_.get_path())
                      .issue_node_certificate({"127.0.0.1"}, tls_directory);
  }
  nodes_.push_back({std::move(options)});
  return nodes_.size() - 1;
}

void TestCluster::start_node(size_t index) {
  Node& node = nodes_[index];
  node.replica = std::make_unique<Replica>(node.options);
  node.server = std::make_unique<net::HttpServer>(
      net::HttpServerOptions{.address = net::Url::parse(node.options.self.url).address,
                             .tls = node.options.tls},
      [endpoints = node.replica->get_peer_endpoints()](net::Request& request,
                                                       net::Response& response) {
        for (const PeerEndpoint& endpoint : endpoints) {
          if (endpoint.path == request.path) {
            endpoint.handler(request, response);
          }
        }
      });
}

void TestCluster::stop_node(size_t index) {
  Node& node = nodes_[index];
  if (node.replica) {
    node.replica->stop();
    node.server.reset();
    node.replica.reset();
  }
}

size_t TestCluster::wait_for_leader() {
  const auto is_leader = [](const Node& node) {
    return node.replica && node.replica->get_status().is_leader;
  };
  size_t index = 0;
  wait_until(
      [&] {
        index = std::ranges::find_if(nodes_, is_leader) - nodes_.begin();
        return index < nodes_.size();
      },
      "a voter leads");
  return index;
}

}  // namespace weir::replication
