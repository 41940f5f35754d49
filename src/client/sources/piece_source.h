#pragma once

#include "client/host_store/stored_pieces.h"
#include "client/transport/remote.h"

namespace weir::client {

// Downloads go on while this exists.
class Prefetch {
 public:
  virtual ~Prefetch() = default;
};

// Gets responses that many hosts need from those hosts. Thread-safe.
class PieceSource {
 public:
  virtual ~PieceSource() = default;

  // Whether the other methods may succeed. It makes no request and starts no process.
  virtual bool is_enabled() const = 0;

  // Returns the affinity of this site's tracker, or nullopt if hosts do not serve each other here.
  virtual std::optional<uint64_t> find_tracker_affinity() = 0;

  // As FetchContext::prefetch().
  virtual std::unique_ptr<Prefetch> prefetch(const Remote& remote,
                                             std::vector<RemoteRequest> requests) = 0;

  // Calls `accept` with the stored response to `request`. Returns false if the caller is to ask a
  // node, also after `accept` has thrown corruption.
  virtual bool try_download(const Remote& remote, const RemoteRequest& request,
                            absl::FunctionRef<void(const PieceView&)> accept) = 0;

  // From other hosts.
  virtual uint64_t get_received_bytes() const = 0;
};

}  // namespace weir::client
