#include "cli/server/init_cluster.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "cli/server/setup/config_template.h"
#include "server/node/config.h"
#include "util/text.h"

namespace weir::cli {
namespace {

using replication::Member;
using replication::Role;
using NodeOptionsList = std::vector<replication::ReplicaOptions>;

constexpr uint16_t kDefaultPort = 7443;
// Relative to the node's port.
constexpr uint16_t kEtcdPeerPortOffset = 1;
constexpr uint16_t kEtcdClientPortOffset = 2;
constexpr const char* kLoopbackHost = "127.0.0.1";
constexpr const char* kConfigFileName = "node.toml";
constexpr const char* kAliasFileName = "aliases";

Member parse_node(std::string_view text, Role role) {
  const size_t separator = text.find('=');
  if (separator == std::string_view::npos) {
    throw Error(ErrorCode::invalid_input, "{} is not NAME=HOST[:PORT]", quote_text(text));
  }
  const std::string_view host = text.substr(separator + 1);
  const bool has_port = host.find(':') != std::string_view::npos && !host.ends_with(']');
  net::Address address =
      net::Address::parse(has_port ? std::string(host) : fmt::format("{}:{}", host, kDefaultPort));
  Member member{.name = std::string(text.substr(0, separator)),
                .role = role,
                .url = "https://" + address.to_string()};
  if (role == Role::voter) {
    if (address.port + kEtcdClientPortOffset > std::numeric_limits<uint16_t>::max()) {
      throw Error(ErrorCode::invalid_input, "voter {} also needs the {} ports after port {}",
                  quote_text(member.name), kEtcdClientPortOffset, address.port);
    }
    address.port += kEtcdPeerPortOffset;
    member.etcd_peer_url = "https://" + address.to_string();
  }
  return member;
}

NodeOptionsList list_existing_nodes(const Path& directory) {
  NodeOptionsList nodes;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (const Path path = entry.path() / kConfigFileName; std::filesystem::exists(path)) {
      nodes.push_back(server::load_node_config(path).replica);
    }
  }
  std::ranges::sort(nodes, {}, [](const auto& node) { return node.self.name; });
  return nodes;
}

// Returns HOST:PORT for each port that `node` binds, with one spelling for each host.
std::vector<std::string> list_bound_addresses(const replication::ReplicaOptions& options) {
  const Member& node = options.self;
  net::Address address = net::Url::parse(node.url).address;
  absl::AsciiStrToLower(&address.host);
  const std::string host = address.host == "localhost" ? kLoopbackHost : address.host;
  std::vector<std::string> addresses = {net::Address{host, address.port}.to_string()};
  if (node.role == Role::voter) {
    const uint16_t peer_port = net::Url::parse(node.etcd_peer_url).address.port;
    addresses.push_back(net::Address{host, peer_port}.to_string());
    // etcd's client port is on kLoopbackHost, which all loopback addresses of a machine share.
    const uint16_t client_port = options.etcd.client_port;
    addresses.push_back(
        net::Address{address.is_loopback() ? kLoopbackHost : host, client_port}.to_string());
  }
  return addresses;
}

void check_distinct_urls(NodeOptionsList nodes, const NodeOptionsList& new_nodes,
                         const Path& directory) {
  for (const replication::ReplicaOptions& node : new_nodes) {
    const std::vector<std::string> addresses = list_bound_addresses(node);
    for (const replication::ReplicaOptions& other : nodes) {
      if (std::ranges::find_first_of(addresses, list_bound_addresses(other)) != addresses.end()) {
        throw Error(ErrorCode::conflict,
                    "node {} at {} would share a port with node {}; if that node is no longer a "
                    "member, delete {}",
                    quote_text(node.self.name), node.self.url, quote_text(other.self.name),
                    quote_text((directory / other.self.name).string()));
      }
    }
    nodes.push_back(node);
  }
}

std::string make_config_text(const Member& node, const std::vector<Member>& voters,
                             const InitOptions& options) {
  const net::Address address = net::Url::parse(node.url).address;
  toml::table config =
      make_node_config(node, voters, address.port + kEtcdClientPortOffset, options.data_directory);
  if (!address.is_loopback()) {
    const std::string any_host = address.host.find(':') == std::string::npos ? "0.0.0.0" : "::";
    config.insert("listen", net::Address{any_host, address.port}.to_string());
    if (toml::table* etcd = config["etcd"].as_table()) {
      etcd->insert("peer_listen_host", any_host);
    }
  }
  add_tls_config(config, net::CertificateAuthority::get_node_files(""), "");
  return format_config(config);
}

std::vector<Member> parse_new_nodes(const InitOptions& options) {
  std::vector<Member> nodes;
  std::set<std::string> names;
  for (const Role role : {Role::voter, Role::edge}) {
    for (const std::string& text : role == Role::voter ? options.voters : options.edges) {
      const Member& node = nodes.emplace_back(parse_node(text, role));
      if (!names.insert(node.name).second ||
          std::filesystem::exists(Path(options.directory) / node.name)) {
        throw Error(ErrorCode::conflict, "the name {} is already used in {}", quote_text(node.name),
                    quote_text(options.directory));
      }
    }
  }
  return nodes;
}

// Returns the host name of `node`.
std::string issue_certificate(const net::CertificateAuthority& authority, const Member& node,
                              const std::set<std::string>& aliases, const Path& node_directory) {
  std::vector<std::string> hosts(aliases.begin(), aliases.end());
  hosts.push_back(net::Url::parse(node.url).address.host);
  if (node.role == Role::edge) {
    authority.issue_edge_certificate(node.name, hosts, node_directory);
  } else {
    authority.issue_node_certificate(hosts, node_directory);
  }
  return hosts.back();
}

// Returns the aliases of earlier runs, which later nodes need too.
std::set<std::string> read_aliases(const Path& directory) {
  std::set<std::string> aliases;
  const Bytes text = read_file_if_exists(directory / kAliasFileName).value_or("");
  for (const std::string_view line : split_trimmed_lines(text)) {
    if (!line.empty()) {
      aliases.emplace(line);
    }
  }
  return aliases;
}

}  // namespace

void init_cluster(const InitOptions& options) {
  const Path directory = options.directory;
  const std::vector<Member> nodes = parse_new_nodes(options);
  create_directories_durably(directory);
  const NodeOptionsList existing_nodes = list_existing_nodes(directory);
  std::vector<Member> voters;
  for (const replication::ReplicaOptions& node : existing_nodes) {
    if (node.self.role == Role::voter) {
      voters.push_back(node.self);
    }
  }
  if (voters.empty()) {
    voters.assign(nodes.begin(), nodes.begin() + std::ssize(options.voters));
  }
  if (voters.empty()) {
    throw Error(ErrorCode::invalid_input, "a new cluster needs --voter, normally 3 or 5 times");
  }
  std::vector<std::string> config_texts;
  config_texts.reserve(nodes.size());
  NodeOptionsList new_nodes;
  for (const Member& node : nodes) {
    config_texts.push_back(make_config_text(node, voters, options));
    const Path path = directory / node.name / kConfigFileName;
    new_nodes.push_back(server::parse_node_config(path, config_texts.back()).replica);
  }
  check_distinct_urls(existing_nodes, new_nodes, directory);

  // The existing nodes would reject the certificates of a new authority.
  if (const Path path = net::CertificateAuthority::get_node_files(directory).ca_file;
      !existing_nodes.empty() && !std::filesystem::exists(path)) {
    throw Error(ErrorCode::invalid_input, "{} is absent; copy it back from {}",
                quote_text(path.string()),
                quote_text((directory / existing_nodes.front().self.name).string()));
  }

  std::set<std::string> aliases = read_aliases(directory);
  const size_t old_alias_count = aliases.size();
  aliases.insert(options.aliases.begin(), options.aliases.end());
  const net::CertificateAuthority authority(directory);
  for (const auto& node : aliases.size() > old_alias_count ? existing_nodes : NodeOptionsList()) {
    const Path node_directory = directory / node.self.name;
    const std::string host = issue_certificate(authority, node.self, aliases, node_directory);
    fmt::print(
        "Node {} has a new certificate. Copy {}/node*.pem to /etc/weir on {}, and restart it\n",
        node.self.name, node_directory.string(), host);
  }
  for (size_t index = 0; index < nodes.size(); ++index) {
    const Path node_directory = directory / nodes[index].name;
    const std::string host = issue_certificate(authority, nodes[index], aliases, node_directory);
    write_file_atomically(node_directory / kConfigFileName, config_texts[index]);
    fmt::print("Copy {}/* to /etc/weir on {}\n", node_directory.string(), host);
  }
  if (!options.aliases.empty()) {
    write_file_atomically(directory / kAliasFileName,
                          fmt::format("{}\n", fmt::join(aliases, "\n")));
  }
  fmt::print("Give {0}/ca.pem to clients. Keep {0}/ca-key.pem secret: it signs new nodes.\n",
             directory.string());
}

}  // namespace weir::cli
