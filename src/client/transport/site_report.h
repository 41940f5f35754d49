#pragma once

#include <mutex>

#include "net/http.h"
#include "util/clock.h"

namespace weir::client {

// What the nodes have said about this client's site.
struct SiteReport {
  std::string name;  // Empty if the client is in no site.
  // Set while the client should use the site's hosts: its own address, as a node has observed it.
  std::optional<std::string> peer_address;
};

// Collects a SiteReport from responses. Thread-safe.
class SiteObserver {
 public:
  // Nodes stop being busy as soon as hosts serve each other, so their advice must outlast that.
  static constexpr std::chrono::minutes kAdviceDuration{5};

  // `headers` are those of a successful response.
  void record_response(const net::Headers& headers, Clock::time_point now);
  // Returns nullopt before the first response.
  std::optional<SiteReport> find_report(Clock::time_point now) const;

 private:
  mutable std::mutex mutex_;
  std::optional<SiteReport> report_;
  Clock::time_point advice_time_;
};

}  // namespace weir::client
