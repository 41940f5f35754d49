#include "server/node/config.h"

#include <absl/strings/ascii.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "platform/memory_limit.h"
#include "platform/threads.h"
#include "replication/etcd/etcd_process.h"
#include "server/node/config_table.h"
#include "server/node/preload_config.h"
#include "server/node/sign_in_config.h"
#include "util/text.h"

namespace weir::server {
namespace {

using replication::Member;
using replication::Role;

constexpr size_t kMaxNodeNameLength = 63;
constexpr uint64_t kMinEtcdQuotaBytes = kMebibyte;

std::string parse_node_name(const std::string& name) {
  const auto is_allowed = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '-' || character == '_' || character == '.';
  };
  if (name.size() > kMaxNodeNameLength || !std::ranges::all_of(name, is_allowed)) {
    throw Error(ErrorCode::invalid_input, "{} is not up to {} letters, digits, '-', '_' and '.'",
                quote_text(name), kMaxNodeNameLength);
  }
  return name;
}

std::string parse_origin(std::string_view text) {
  const net::Url url = net::Url::parse(text);
  if (!url.path.empty() || !url.user.empty()) {
    throw Error(ErrorCode::invalid_input, "expected SCHEME://HOST:PORT with no user and no path");
  }
  return url.get_origin();
}

// Returns a parser that accepts the names of `choices`.
template <typename Value>
auto make_choice_parser(std::vector<std::pair<std::string_view, Value>> choices) {
  return [choices = std::move(choices)](std::string_view text) {
    std::string names;
    for (const auto& [name, value] : choices) {
      if (name == text) {
        return value;
      }
      names += fmt::format("{}{}", names.empty() ? "" : ", ", name);
    }
    throw Error(ErrorCode::invalid_input, "{} is not one of {}", quote_text(text), names);
  };
}

// Reads the path of a file that detects the loss or the rollback of a voter's data directory.
void read_external_path(ConfigTable& table, const std::string& key,
                        const replication::ReplicaOptions& options, Path& path) {
  table.read_path(key, path);
  if (path.empty() || options.self.role != Role::voter) {
    return;
  }
  std::error_code error;  // The component that opens a path reports why it is inaccessible.
  const Path relative_path = std::filesystem::relative(path, options.data_directory, error);
  if (!relative_path.empty() && relative_path.get_first_name() != "..") {
    table.fail(key, fmt::format("expected a path outside data_directory {}",
                                quote_text(options.data_directory.string())));
  }
}

void read_identity(ConfigTable& table, NodeConfig& config) {
  for (const char* key : {"name", "url", "data_directory"}) {
    table.require_key(key);
  }
  Member& self = config.replica.self;
  table.read_parsed("name", self.name, parse_node_name);
  table.read_parsed("role", self.role,
                    make_choice_parser<Role>({{"voter", Role::voter}, {"edge", Role::edge}}));
  table.read_parsed("url", self.url, parse_origin);
  config.listen_address = net::Url::parse(self.url).address;
  table.read_parsed("listen", config.listen_address, net::Address::parse);
  table.read_path("data_directory", config.replica.data_directory);
  read_external_path(table, "runtime_directory", config.replica, config.replica.runtime_directory);
  read_external_path(table, "membership_file", config.replica, config.replica.membership_file);
}

// The package makes /etc/weir read-only for the node, and creates the other directory. A shell
// of the service's user may be able to write the configuration's directory, or may use a copy of
// the configuration, and `recover` must still update the service's file.
Path get_default_membership_file(const Path& config_path, const std::string& node_name) {
  const Path config_directory = absolute(config_path).parent_path();
  const Path package_directory = "/var/lib/weir-membership";
  struct stat file_status{};
  const bool owns_package_file =
      ::stat((package_directory / node_name).c_str(), &file_status) == 0 &&
      file_status.st_uid == ::geteuid();
  const bool uses_package_directory =
      owns_package_file ||
      (::access(config_directory.c_str(), W_OK) != 0 && std::filesystem::exists(package_directory));
  return uses_package_directory
             ? package_directory / node_name
             : config_directory / (config_path.filename().string() + ".membership");
}

void read_voters(ConfigTable& table, std::vector<Member>& voters) {
  for (size_t index = 0; index < table.get_table_count("voters"); ++index) {
    const auto get_key = [&](std::string_view field) {
      std::string key = fmt::format("voters[{}].{}", index, field);
      table.require_key(key);
      return key;
    };
    Member voter;
    table.read_parsed(get_key("name"), voter.name, parse_node_name);
    table.read_parsed(get_key("url"), voter.url, parse_origin);
    table.read_parsed(get_key("etcd_peer_url"), voter.etcd_peer_url, parse_origin);
    for (const Member& other : voters) {
      if (other.name == voter.name || other.url == voter.url ||
          other.etcd_peer_url == voter.etcd_peer_url) {
        table.fail(get_key("name"), fmt::format("it shares a name or a URL with {}", other.name));
      }
    }
    voters.push_back(std::move(voter));
  }
}

// A founding voter finds its own etcd URL in the list. A voter that joins later states it.
void read_etcd(ConfigTable& table, replication::ReplicaOptions& options) {
  table.read_byte_count("etcd.quota", options.etcd.quota_bytes);
  if (options.etcd.quota_bytes < kMinEtcdQuotaBytes) {
    table.fail("etcd.quota", "expected at least 1MiB");
  }
  Member& self = options.self;
  table.read_parsed("etcd.peer_url", self.etcd_peer_url, parse_origin);
  const auto listed = std::ranges::find(options.initial_voters, self.name, &Member::name);
  if (listed == options.initial_voters.end()) {
    table.require_key("etcd.peer_url");
  } else if (self.etcd_peer_url.empty()) {
    self.etcd_peer_url = listed->etcd_peer_url;
  }
  std::string program = options.etcd.program;
  table.read_text("etcd.program", program);
  options.etcd.program = program;
  table.require_key("etcd.client_port");
  table.read_count("etcd.client_port", options.etcd.client_port);
  table.read_text("etcd.peer_listen_host", options.etcd.peer_listen_host);
  table.read_duration("etcd.election_timeout", options.etcd.election_timeout);
}

void read_cluster(ConfigTable& table, replication::ReplicaOptions& options) {
  // A voter with a log may have outlived all of the voters that it listed. Without a log, an
  // omitted list must not found a cluster.
  std::error_code error;
  if (options.self.role != Role::voter ||
      !std::filesystem::exists(get_etcd_directory(options) / "member", error)) {
    table.require_key("voters");
  }
  read_voters(table, options.initial_voters);
  if (options.self.role == Role::voter) {
    read_etcd(table, options);
  }
  if (options.initial_voters.empty()) {
    options.initial_voters.push_back(options.self);
  }
  const auto listed = std::ranges::find(options.initial_voters, options.self.name, &Member::name);
  if (listed != options.initial_voters.end() && *listed != options.self) {
    table.fail("name", "the entry of this name in [[voters]] has another role or URL");
  }
  table.read_duration("retention", options.retention);
  std::string retention_text;
  table.read_text("retention", retention_text);
  if (retention_text.find('m') != std::string::npos &&
      retention_text.find("ms") == std::string::npos) {
    table.fail("retention", "the unit m could mean minutes or months; use s, h or d, such as 90d");
  }
  table.read_count("retained_log_entries", options.retained_entry_count);
}

// Indexes, requests, etcd and the page cache need the rest.
constexpr uint64_t kDefaultCacheMemoryDivisor = 4;
constexpr uint64_t kDefaultChunkIndexCacheDivisor = 8;
constexpr uint64_t kTableCacheDivisor = 2;

void read_storage(ConfigTable& table, NodeConfig& config) {
  table.read_byte_count("storage.reserved_space", config.storage.reserved_bytes);
  table.read_duration("storage.scrub_interval", config.storage.scrub_interval);
  table.read_byte_count("storage.scrub_rate", config.storage.scrub_bytes_per_second);
  if (config.storage.scrub_bytes_per_second == 0) {
    table.fail("storage.scrub_rate", "expected a positive size");
  }
  config.cache_memory_bytes = read_memory_limit_bytes() / kDefaultCacheMemoryDivisor;
  table.read_byte_count("cache.memory", config.cache_memory_bytes);
  config.caches.chunk_index_cache_bytes =
      config.cache_memory_bytes / kDefaultChunkIndexCacheDivisor;
  table.read_byte_count("cache.chunk_index", config.caches.chunk_index_cache_bytes);
  if (config.caches.chunk_index_cache_bytes > config.cache_memory_bytes) {
    table.fail("cache.chunk_index", "expected no more than cache.memory, of which it is a part");
  }
  config.caches.table_cache_bytes =
      (config.cache_memory_bytes - config.caches.chunk_index_cache_bytes) / kTableCacheDivisor;
  table.read_byte_count("cache.edge_disk", config.storage.edge_cache_bytes);
  table.read_byte_count("cache.bundle_disk", config.storage.bundle_cache_bytes);
  table.read_byte_count("cache.slices", config.storage.slice_cache_bytes);
  table.read_byte_count("cache.objects", config.caches.object_cache_bytes);
  table.read_byte_count("cache.expanded_entries", config.caches.expanded_entry_cache_bytes);
  table.read_count("cache.open_files", config.caches.max_open_segment_files);
}

void read_object_store(ConfigTable& table, TierOptions& options) {
  if (table.has_key("object_store")) {
    table.require_key("object_store.url");
  }
  table.read_parsed("object_store.url", options.url, [](std::string url) {
    net::Url::parse(url);
    return url.erase(url.find_last_not_of('/') + 1);
  });
  table.read_text("object_store.prefix", options.key_prefix);
  table.read_text("object_store.region", options.region);
  table.read_text("object_store.access_key", options.access_key);
  table.read_path("object_store.secret_key_file", options.secret_key_file);
  table.read_path("object_store.credentials_file", options.credentials_file);
  table.read_path("object_store.ca", options.ca_file);
  table.read_byte_count("object_store.cache_size", options.cache_bytes);
  table.read_byte_count("object_store.min_segment_size", options.min_segment_bytes);
  table.read_byte_count("object_store.part_size", options.part_bytes);
  table.read_byte_count("object_store.daily_scrub_size", options.daily_scrub_bytes);
  if (options.part_bytes < TierOptions::kMinPartBytes ||
      options.part_bytes > TierOptions::kMaxPartBytes) {
    table.fail("object_store.part_size", "expected 5MiB to 5GiB");
  }
  if (!options.credentials_file.empty()) {
    if (!options.access_key.empty() || !options.secret_key_file.empty()) {
      table.fail("object_store.credentials_file",
                 "expected either it, or access_key and secret_key_file");
    }
  } else if (!options.url.empty()) {
    table.require_key("object_store.access_key");
    table.require_key("object_store.secret_key_file");
  }
  if (options.min_segment_bytes < TierOptions::kMinSegmentBytesLimit) {
    table.fail("object_store.min_segment_size", "expected at least 4MiB");
  }
  std::string& prefix = options.key_prefix;
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) ||
           std::string_view("-_/").find(character) != std::string_view::npos;
  };
  if (!std::ranges::all_of(prefix, is_allowed) || prefix.starts_with('/')) {
    table.fail("object_store.prefix",
               "expected letters, digits, '-', '_' and '/', and no leading '/'");
  }
  prefix += prefix.empty() || prefix.ends_with('/') ? "" : "/";
}

void read_limits(ConfigTable& table, NodeConfig& config) {
  table.read_count("max_connections", config.max_connection_count);
  table.read_count("push.max_objects", config.push_limits.max_object_count);
  table.read_byte_count("push.max_pack_size", config.push_limits.max_pack_bytes);
  table.read_byte_count("push.max_blob_size", config.push_limits.max_blob_bytes);
  table.read_byte_count("push.segment_size", config.push_segment_bytes);
  config.admission = AdmissionOptions::make_default(get_core_count());
  table.read_byte_count("admission.request_memory", config.admission.request_memory_bytes);
  table.read_duration("admission.outage_timeout", config.admission.outage_timeout);
  if (table.has_key("admission.outage_timeout")) {
    config.admission.pack_outage_timeout = config.admission.outage_timeout;
  }
  table.read_duration("admission.pack_outage_timeout", config.admission.pack_outage_timeout);
  for (size_t index = 0; index < kCostClassCount; ++index) {
    const std::string prefix = fmt::format("admission.{}.", to_string(CostClass(index)));
    AdmissionLimits& limits = config.admission.limits[index];
    table.read_count(prefix + "max_running", limits.max_running_count);
    table.read_count(prefix + "max_admitted", limits.max_admitted_count);
    table.read_count(prefix + "max_queued", limits.max_queued_count);
  }
}

void read_logging(ConfigTable& table, LogOptions& options) {
  table.read_parsed(
      "log.format", options.format,
      make_choice_parser<LogFormat>({{"text", LogFormat::text}, {"json", LogFormat::json}}));
  table.read_parsed(
      "log.level", options.level,
      make_choice_parser<LogLevel>(
          {{"debug", LogLevel::debug}, {"info", LogLevel::info}, {"warning", LogLevel::warning}}));
}

// OpenSSL skips the mark, but etcd then finds no PEM block in the file.
void check_no_byte_order_mark(const ConfigTable& table, const std::string& key, const Path& path) {
  const Bytes text = read_file_if_exists(path).value_or("");
  if (strip_byte_order_mark(text).size() != text.size()) {
    table.fail(key, fmt::format("{} starts with a byte order mark, which etcd cannot read; save it "
                                "without one",
                                quote_text(path.string())));
  }
}

// One scheme applies to the whole cluster, so no node can be reached around its TLS.
void read_tls(ConfigTable& table, NodeConfig& config) {
  net::TlsCredentials& tls = config.replica.tls;
  table.read_path("tls.certificate", tls.certificate_file);
  table.read_path("tls.key", tls.key_file);
  table.read_path("tls.ca", tls.ca_file);
  if (!tls.has_certificate() && !config.is_authentication_disabled) {
    table.fail(
        "tls.certificate",
        "this key is required unless no_auth is true; 'weir-server init' creates certificates");
  }
  if (tls.has_certificate()) {
    table.require_key("tls.key");
    table.require_key("tls.ca");
  }
  if (tls.has_certificate() && config.replica.self.role == replication::Role::voter) {
    check_no_byte_order_mark(table, "tls.certificate", tls.certificate_file);
    check_no_byte_order_mark(table, "tls.key", tls.key_file);
    check_no_byte_order_mark(table, "tls.ca", tls.ca_file);
  }
  const std::string_view scheme = tls.has_certificate() ? "https://" : "http://";
  std::vector<Member> members = config.replica.initial_voters;
  members.push_back(config.replica.self);
  for (const Member& member : members) {
    for (const std::string& url : {member.url, member.etcd_peer_url}) {
      if (!url.empty() && !url.starts_with(scheme)) {
        table.fail("tls.certificate",
                   fmt::format("URL {} of {} must start with {}", url, member.name, scheme));
      }
    }
  }
}

void check_loopback(const ConfigTable& table, const NodeConfig& config) {
  if (!config.listen_address.is_loopback()) {
    table.fail("listen", "a node without authentication listens on loopback only");
  }
  if (!net::Address{config.replica.etcd.peer_listen_host}.is_loopback()) {
    table.fail("etcd.peer_listen_host", "a node without authentication listens on loopback only");
  }
}

}  // namespace

NodeConfig load_node_config(const Path& path) {
  return parse_node_config(path, read_file(path));
}

NodeConfig parse_node_config(const Path& path, std::string_view text) {
  ConfigTable table(path, text);
  NodeConfig config;
  read_identity(table, config);
  if (config.replica.membership_file.empty()) {
    config.replica.membership_file = get_default_membership_file(path, config.replica.self.name);
  }
  read_cluster(table, config.replica);
  read_storage(table, config);
  read_object_store(table, config.object_store);
  read_limits(table, config);
  read_logging(table, config.log);
  config.sign_in = read_sign_in_options(table);
  config.preload = read_preload_options(table, config.replica.self.role == replication::Role::edge);
  table.read_flag("no_auth", config.is_authentication_disabled);
  table.read_parsed_list("trusted_proxies", config.trusted_proxies, net::IpNetwork::parse);
  table.read_duration("drain_timeout", config.drain_timeout);
  read_tls(table, config);
  table.reject_unknown_keys();
  if (config.is_authentication_disabled) {
    check_loopback(table, config);
  }
  return config;
}

}  // namespace weir::server
