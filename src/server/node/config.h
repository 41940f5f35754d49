// The configuration file of one node. docs/operators/server.md is the reference.

#pragma once

#include "net/server/http_server.h"
#include "replication/options/replica_options.h"
#include "server/auth/sign_in/sign_in_options.h"
#include "server/http/admission.h"
#include "server/node/logging.h"
#include "server/preload/preload_options.h"
#include "server/tier/tier_options.h"
#include "storage/ingest/ingest_options.h"
#include "storage/segment/storage_caches.h"

namespace weir::server {

struct StorageConfig {
  // Free space that pushes must leave on the disk. See SpaceUse.
  uint64_t reserved_bytes = 512 * kMebibyte;
  // Each local byte is checked once in this period, at no more than the rate below.
  Milliseconds scrub_interval = std::chrono::days(7);
  uint64_t scrub_bytes_per_second = 100 * kMebibyte;
  uint64_t edge_cache_bytes = 20 * kGibibyte;
  uint64_t bundle_cache_bytes = 20 * kGibibyte;
  // Memory for the directory diffs and the records from which bundles are built.
  uint64_t slice_cache_bytes = kGibibyte;
};

struct NodeConfig {
  replication::ReplicaOptions replica;  // Also the node's name, role, URL and data directory.
  net::Address listen_address;
  bool is_authentication_disabled = false;
  // Proxies whose X-Forwarded-For header decides the site of a client.
  std::vector<net::IpNetwork> trusted_proxies;
  // How long requests in progress may run after SIGTERM.
  Milliseconds drain_timeout = std::chrono::seconds(30);

  size_t max_connection_count = net::HttpServerOptions().max_connection_count;
  LogOptions log;
  StorageConfig storage;
  TierOptions object_store;
  SignInOptions sign_in;
  PreloadOptions preload;
  uint64_t cache_memory_bytes = 0;  // For all caches together.
  storage::CacheOptions caches;
  storage::IngestLimits push_limits;
  uint64_t push_segment_bytes = storage::IngestOptions().target_segment_bytes;
  AdmissionOptions admission;
};

// Relative paths in the file are relative to its directory.
// Throws invalid_input, naming the file, the line and the key, also for a key that is not known.
NodeConfig load_node_config(const Path& path);
// The same, as if `path` held `text`.
NodeConfig parse_node_config(const Path& path, std::string_view text);

}  // namespace weir::server
