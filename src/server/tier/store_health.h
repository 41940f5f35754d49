#pragma once

#include <map>
#include <mutex>
#include <optional>

#include "server/metrics/metrics.h"
#include "util/clock.h"
#include "util/error.h"

namespace weir::server {

// What one voter knows about the state of the object store. It does no I/O. Thread-safe.
//
// It is also a circuit breaker. A failed read begins an outage, during which requests fail at once.
// Only a probe ends it, so a store that hangs occupies no further threads of requests.
//
// Responses arrive in any order, so a success clears only a failure that precedes
// `request_start_time`, the time at which the successful request began.
class StoreHealth {
 public:
  explicit StoreHealth(Metrics& metrics);

  // Throws make_outage_error() during an outage.
  void check_available() const;
  // Returns unavailable with a retry hint that grows with the age of the outage.
  Error make_outage_error(std::string_view message) const;

  void record_outage(std::string_view cause);
  // Ends an outage.
  void record_successful_probe(Clock::time_point request_start_time);
  // Between this and record_readable(), the object counts as unreadable.
  void record_unreadable(const std::string& key, std::string_view cause);
  void record_readable(const std::string& key, Clock::time_point request_start_time);

  bool has_outage() const;
  // The first unreadable object after `previous_key`, or else the first of all.
  std::optional<std::string> find_unreadable_key(const std::string& previous_key) const;
  // Empty if the store is healthy.
  std::string describe_problem() const;

 private:
  struct Outage {
    Clock::time_point start_time;
    std::string cause;
  };
  struct ReadFailure {
    Clock::time_point time;
    std::string cause;
  };

  std::optional<Outage> get_outage() const;

  mutable std::mutex mutex_;  // Guards the fields below.
  std::optional<Outage> outage_;
  Milliseconds probe_latency_{0};
  std::map<std::string, ReadFailure> unreadable_objects_;  // The last failure, by object key.
};

}  // namespace weir::server
