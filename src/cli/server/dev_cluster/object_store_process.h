#pragma once

#include <array>

#include "cli/server/dev_cluster/port_range.h"
#include "net/http_client.h"
#include "platform/child_process.h"

namespace weir::cli {

// Whether the cluster in `directory` has had a store.
bool has_object_store(const Path& directory);

// The settings, as KEY=VALUE, that connect a voter to the store of the cluster in `directory`.
// Creates the store's secret key if there is none.
std::vector<std::string> prepare_object_store(const Path& directory, const PortRange& ports);

// A SeaweedFS server on loopback, with its data in object-store/ below the cluster's directory.
// Like a node, each of its processes leads its own group and does not outlive dev-cluster.
class ObjectStoreProcess {
 public:
  // Throws not_found if the program `weed` is not installed.
  ObjectStoreProcess(const Path& directory, const PortRange& ports);

  const std::string& get_url() const { return url_; }

  // Creates the bucket, and returns whether the store has accepted an object.
  // Throws unavailable if a process has exited.
  bool try_write();

 private:
  const Path directory_;
  const std::string url_;
  net::HttpClient http_;
  std::array<ChildProcess, 4> processes_;
};

}  // namespace weir::cli
