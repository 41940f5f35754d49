// Tells a client which line of log entries a response comes from, so that it never mixes the refs
// of two clusters, or of two sides of a recovery.

#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace weir::wire {

// In each successful response about a repository, from format level 3 on.
inline constexpr std::string_view kHistoryHeader = "Weir-History";
// In a request: the client's history. A node of any other but a later one does nothing, and answers
// with kOtherHistoryStatus.
inline constexpr std::string_view kIfHistoryHeader = "Weir-If-History";
inline constexpr int kOtherHistoryStatus = 421;

struct HistoryIdentity {
  uint64_t id = 0;
  uint64_t first_id = 0;  // Of the history that the cluster had before all its recoveries.
  uint64_t recovery_count = 0;

  // Whether this is a history of the same cluster as `other`, after more recoveries.
  bool is_later_than(const HistoryIdentity& other) const {
    return first_id == other.first_id && recovery_count > other.recovery_count;
  }

  // The three fields in decimal, separated by hyphens.
  std::string to_string() const;
  static std::optional<HistoryIdentity> try_parse(std::string_view text);
  bool operator==(const HistoryIdentity&) const = default;
};

}  // namespace weir::wire
