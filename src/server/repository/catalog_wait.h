#pragma once

#include <functional>

#include "util/clock.h"

namespace weir::server {

// Limits how long the request of this thread waits for a catalog that another thread applies. A
// thread has at most one.
class CatalogWaitLimit {
 public:
  // `timeout` counts from the start of the catalog's update. The limit applies only while
  // `is_enabled` returns true.
  CatalogWaitLimit(Milliseconds timeout, std::function<bool()> is_enabled);
  CatalogWaitLimit(CatalogWaitLimit&&) = delete;
  ~CatalogWaitLimit();

  bool has_expired() const { return has_expired_; }

  // Whether this thread has a limit that applies now.
  static bool is_active();

  // Sleeps briefly for an update that began at `start_time`, or throws unavailable after the
  // timeout. Returns false at once if this thread has no enabled limit.
  static bool wait_for_update(Clock::time_point start_time);

 private:
  const Milliseconds timeout_;
  const std::function<bool()> is_enabled_;
  bool has_expired_ = false;
};

}  // namespace weir::server
