#include "cli/server/dev_cluster/cluster_layout.h"

#include "cli/server/dev_cluster/object_store_process.h"
#include "cli/server/setup/config_template.h"
#include "util/text.h"

namespace weir::cli {
namespace {

using replication::Member;
using replication::Role;

constexpr const char* kLoopbackHost = "127.0.0.1";
constexpr const char* kTlsDirectoryName = "tls";
constexpr size_t kDefaultVoterCount = 3;
constexpr std::string_view kVoterRole = "voter";
constexpr std::string_view kEdgeRole = "edge";

std::string make_node_name(std::string_view role, size_t index) {
  return fmt::format("{}{}", role, index + 1);
}

Path get_config_path(const Path& directory, const std::string& name) {
  return directory / (name + ".toml");
}

size_t count_existing_nodes(const Path& directory, std::string_view role) {
  size_t count = 0;
  while (std::filesystem::exists(get_config_path(directory, make_node_name(role, count)))) {
    ++count;
  }
  return count;
}

size_t choose_voter_count(const Path& directory, const DevClusterOptions& options) {
  const size_t existing_count = count_existing_nodes(directory, kVoterRole);
  if (existing_count == 0) {
    return options.voter_count.value_or(kDefaultVoterCount);
  }
  if (options.voter_count.value_or(existing_count) != existing_count) {
    throw Error(ErrorCode::invalid_input, "--voters is {}, but the cluster in {} has {}",
                *options.voter_count, directory.string(), existing_count);
  }
  return existing_count;
}

// The membership records each node's URL, so an existing cluster keeps its ports.
PortRange reserve_ports(const Path& directory, const DevClusterOptions& options) {
  const Path first_path = get_config_path(directory, make_node_name(kVoterRole, 0));
  if (!std::filesystem::exists(first_path)) {
    return options.base_port ? PortRange::reserve_at(*options.base_port) : PortRange::reserve_any();
  }
  const uint16_t base_port =
      net::Url::parse(server::load_node_config(first_path).replica.self.url).address.port;
  if (options.base_port.value_or(base_port) != base_port) {
    throw Error(ErrorCode::invalid_input, "--base-port is {}, but the cluster in {} uses {}",
                *options.base_port, directory.string(), base_port);
  }
  return PortRange::reserve_at(base_port);
}

Member make_member(size_t node_index, size_t voter_count, const PortRange& ports, bool has_tls) {
  const auto make_url = [&](uint16_t port) {
    return fmt::format("{}://{}:{}", has_tls ? "https" : "http", kLoopbackHost, port);
  };
  if (node_index >= voter_count) {
    return {make_node_name(kEdgeRole, node_index - voter_count), Role::edge,
            make_url(ports.get_node_port(node_index))};
  }
  return {make_node_name(kVoterRole, node_index), Role::voter,
          make_url(ports.get_node_port(node_index)),
          make_url(ports.get_etcd_peer_port(node_index))};
}

// The voters share one certificate.
Path get_certificate_directory(const Path& directory, const Member& node) {
  const Path tls_directory = directory / kTlsDirectoryName;
  return node.role == Role::edge ? tls_directory / node.name : tls_directory;
}

toml::table make_config(const Path& directory, size_t node_index, size_t voter_count,
                        const PortRange& ports, bool has_tls) {
  std::vector<Member> voters;
  voters.reserve(voter_count);
  for (size_t index = 0; index < voter_count; ++index) {
    voters.push_back(make_member(index, voter_count, ports, has_tls));
  }
  const Member self = make_member(node_index, voter_count, ports, has_tls);
  toml::table config =
      make_node_config(self, voters, ports.get_etcd_client_port(node_index), self.name);
  config.insert("runtime_directory", "runtime");
  if (has_tls) {
    add_tls_config(
        config,
        net::CertificateAuthority::get_node_files(get_certificate_directory(directory, self)),
        directory);
  }
  return config;
}

// The membership records each node's URL, so an existing cluster keeps its scheme.
bool choose_tls(const Path& directory, const DevClusterOptions& options) {
  const Path first_path = get_config_path(directory, make_node_name(kVoterRole, 0));
  if (!std::filesystem::exists(first_path)) {
    return !options.is_authentication_disabled;
  }
  const bool has_tls = server::load_node_config(first_path).replica.tls.has_certificate();
  if (!has_tls && !options.is_authentication_disabled) {
    throw Error(ErrorCode::invalid_input,
                "the cluster in {} was created with --no-auth and needs it again",
                directory.string());
  }
  return has_tls;
}

// The value is an integer, a Boolean or an array if it looks like one, and otherwise text.
void apply_setting(toml::table& config, std::string_view setting) {
  const size_t separator = setting.find('=');
  if (separator == std::string_view::npos) {
    throw Error(ErrorCode::invalid_input, "--set {} is not KEY=VALUE", quote_text(setting));
  }
  std::string_view key = setting.substr(0, separator);
  const std::string_view value = setting.substr(separator + 1);
  toml::table* table = &config;
  for (size_t dot = key.find('.'); dot != std::string_view::npos; dot = key.find('.')) {
    table = table->insert(key.substr(0, dot), toml::table()).first->second.as_table();
    if (table == nullptr) {
      throw Error(ErrorCode::invalid_input, "--set {} names no known key", quote_text(setting));
    }
    key.remove_prefix(dot + 1);
  }
  if (const std::optional<uint64_t> number = parse_unsigned(value)) {
    table->insert_or_assign(key, static_cast<int64_t>(*number));
  } else if (value == "true" || value == "false") {
    table->insert_or_assign(key, value == "true");
  } else if (value.starts_with("[\"")) {
    const toml::table parsed = server::parse_toml("--set", fmt::format("value = {}", value));
    table->insert_or_assign(key, *parsed["value"].as_array());
  } else {
    table->insert_or_assign(key, value);
  }
}

void apply_options(toml::table& config, const DevClusterOptions& options) {
  config.insert_or_assign("no_auth", options.is_authentication_disabled);
  if (options.retention) {
    config.insert_or_assign("retention", *options.retention);
  }
  for (const std::string& setting : options.settings) {
    if (!setting.starts_with("etcd.") || config.contains("etcd")) {
      apply_setting(config, setting);
    }
  }
}

}  // namespace

ClusterLayout prepare_cluster_layout(const Path& directory, const DevClusterOptions& options) {
  const size_t voter_count = choose_voter_count(directory, options);
  const size_t edge_count = options.edge_count.value_or(count_existing_nodes(directory, kEdgeRole));
  const bool has_tls = choose_tls(directory, options);
  ClusterLayout layout{reserve_ports(directory, options)};
  layout.has_object_store = options.has_object_store || has_object_store(directory);
  const std::vector<std::string> store_settings =
      layout.has_object_store ? prepare_object_store(directory, layout.ports)
                              : std::vector<std::string>();
  std::vector<std::string> config_texts;
  for (size_t index = 0; index < voter_count + edge_count; ++index) {
    const std::string name = make_member(index, voter_count, layout.ports, has_tls).name;
    const Path path = get_config_path(directory, name);
    toml::table config = std::filesystem::exists(path)
                             ? server::parse_toml(path, read_file(path))
                             : make_config(directory, index, voter_count, layout.ports, has_tls);
    for (const std::string& setting : store_settings) {
      apply_setting(config, setting);
    }
    apply_options(config, options);
    config_texts.push_back(format_config(config));
    layout.nodes.push_back(
        {path, directory / (name + ".log"), server::parse_node_config(path, config_texts.back())});
  }
  if (const Path tls_directory = directory / kTlsDirectoryName; has_tls) {
    const net::CertificateAuthority authority(tls_directory);
    authority.issue_node_certificate({kLoopbackHost}, tls_directory);
    for (size_t index = voter_count; index < layout.nodes.size(); ++index) {
      const Member edge = make_member(index, voter_count, layout.ports, has_tls);
      authority.issue_edge_certificate(edge.name, {kLoopbackHost},
                                       get_certificate_directory(directory, edge));
    }
  }
  for (size_t index = 0; index < layout.nodes.size(); ++index) {
    write_file_atomically(layout.nodes[index].config_path, config_texts[index]);
  }
  return layout;
}

}  // namespace weir::cli
