#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <string>
#include <vector>

#include "util/clock.h"

namespace weir::server {

struct IdentityUsage {
  std::string identity;
  uint64_t sent_bytes = 0;

  bool operator==(const IdentityUsage&) const = default;
};

// The bytes that a node has sent to each identity in the last kMinuteCount minutes, of which the
// current one is partial. Thread-safe.
class UsageLog {
 public:
  static constexpr int64_t kMinuteCount = 10;

  void record_sent_bytes(const std::string& identity, uint64_t byte_count, Clock::time_point now);

  // The greatest first.
  std::vector<IdentityUsage> list_top_identities(size_t max_count, Clock::time_point now) const;

 private:
  struct UsageMinute {
    int64_t number = 0;  // Since the clock's epoch.
    absl::flat_hash_map<std::string, uint64_t> bytes_by_identity;
  };

  mutable std::mutex mutex_;
  std::array<UsageMinute, kMinuteCount> minutes_;  // Indexed by number, modulo kMinuteCount.
};

}  // namespace weir::server
