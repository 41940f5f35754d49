#include "cli/server/setup/config_template.h"

#include <sstream>

namespace weir::cli {

toml::table make_node_config(const replication::Member& self,
                             const std::vector<replication::Member>& voters,
                             uint16_t etcd_client_port, const Path& data_directory) {
  toml::array voter_tables;
  for (const replication::Member& voter : voters) {
    voter_tables.push_back(toml::table{
        {"name", voter.name}, {"url", voter.url}, {"etcd_peer_url", voter.etcd_peer_url}});
  }
  toml::table config{{"name", self.name},
                     {"role", to_string(self.role)},
                     {"url", self.url},
                     {"data_directory", data_directory.string()},
                     {"voters", std::move(voter_tables)}};
  if (self.role == replication::Role::voter) {
    config.insert("etcd",
                  toml::table{{"client_port", etcd_client_port}, {"peer_url", self.etcd_peer_url}});
  }
  return config;
}

void add_tls_config(toml::table& config, const net::TlsCredentials& files,
                    const Path& config_directory) {
  const auto make_relative = [&](const Path& path) {
    return path.lexically_relative(config_directory).string();
  };
  config.insert("tls", toml::table{{"certificate", make_relative(files.certificate_file)},
                                   {"key", make_relative(files.key_file)},
                                   {"ca", make_relative(files.ca_file)}});
}

std::string format_config(const toml::table& config) {
  return (std::ostringstream() << config << '\n').str();
}

}  // namespace weir::cli
