#include "server/tier/store_health.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace weir::server {
namespace {

using namespace std::chrono_literals;

constexpr int kOutageAgePerHint = 10;
constexpr std::chrono::seconds kMaxRetryHint = 30s;
// A healthy store answers a probe in some tens of milliseconds.
constexpr Milliseconds kMinSlowLatency = 2s;
constexpr size_t kMaxUnreadableObjectCount = 1000;

}  // namespace

StoreHealth::StoreHealth(Metrics& metrics) {
  metrics.observe_gauge("weir_object_store_outage_seconds",
                        "Age of the object store's current outage, or 0", [this] {
                          const std::optional<Outage> outage = get_outage();
                          return outage ? get_seconds_since(outage->start_time) : 0;
                        });
  metrics.observe_gauge("weir_object_store_latency_seconds",
                        "Duration of the last successful probe of the object store", [this] {
                          const std::scoped_lock lock(mutex_);
                          return std::chrono::duration<double>(probe_latency_).count();
                        });
  metrics.observe_gauge("weir_object_store_unreadable_objects",
                        "Objects whose last read failed, such as archived ones", [this] {
                          const std::scoped_lock lock(mutex_);
                          return unreadable_objects_.size();
                        });
}

void StoreHealth::check_available() const {
  if (const std::optional<Outage> outage = get_outage()) {
    throw make_outage_error("the object store is unavailable: " + outage->cause);
  }
}

Error StoreHealth::make_outage_error(std::string_view message) const {
  const std::optional<Outage> outage = get_outage();
  const Clock::duration age = outage ? Clock::now() - outage->start_time : Clock::duration();
  const auto hint = std::chrono::floor<std::chrono::seconds>(age / kOutageAgePerHint);
  return Error(ErrorCode::unavailable, "{}", message)
      .with_retry_after(std::clamp(hint, 1s, kMaxRetryHint));
}

void StoreHealth::record_outage(std::string_view cause) {
  const std::scoped_lock lock(mutex_);
  if (!outage_) {
    spdlog::warn("the object store is unavailable: {}", cause);
    outage_ = Outage{Clock::now()};
  }
  outage_->cause = cause;
}

void StoreHealth::record_successful_probe(Clock::time_point request_start_time) {
  const std::scoped_lock lock(mutex_);
  if (outage_ && outage_->start_time <= request_start_time) {
    spdlog::info("the object store is available again after {:.1f} s",
                 get_seconds_since(outage_->start_time));
    outage_.reset();
  }
  probe_latency_ = std::chrono::floor<Milliseconds>(Clock::now() - request_start_time);
}

void StoreHealth::record_unreadable(const std::string& key, std::string_view cause) {
  const std::scoped_lock lock(mutex_);
  if (unreadable_objects_.size() < kMaxUnreadableObjectCount || unreadable_objects_.contains(key)) {
    unreadable_objects_[key] = {Clock::now(), std::string(cause)};
  }
}

void StoreHealth::record_readable(const std::string& key, Clock::time_point request_start_time) {
  const std::scoped_lock lock(mutex_);
  const auto entry = unreadable_objects_.find(key);
  if (entry != unreadable_objects_.end() && entry->second.time <= request_start_time) {
    unreadable_objects_.erase(entry);
  }
}

bool StoreHealth::has_outage() const {
  return get_outage().has_value();
}

std::optional<std::string> StoreHealth::find_unreadable_key(const std::string& previous_key) const {
  const std::scoped_lock lock(mutex_);
  if (unreadable_objects_.empty()) {
    return std::nullopt;
  }
  const auto next = unreadable_objects_.upper_bound(previous_key);
  return (next == unreadable_objects_.end() ? unreadable_objects_.begin() : next)->first;
}

std::string StoreHealth::describe_problem() const {
  const std::scoped_lock lock(mutex_);
  if (outage_) {
    return fmt::format("the object store has been UNAVAILABLE for {:.0f} s: {}",
                       get_seconds_since(outage_->start_time), outage_->cause);
  }
  if (!unreadable_objects_.empty()) {
    const auto& [key, failure] = *unreadable_objects_.begin();
    return fmt::format("{} objects of the object store are UNREADABLE, such as {}: {}",
                       unreadable_objects_.size(), key, failure.cause);
  }
  if (probe_latency_ >= kMinSlowLatency) {
    return fmt::format("the object store is SLOW: a probe took {} ms", probe_latency_.count());
  }
  return "";
}

std::optional<StoreHealth::Outage> StoreHealth::get_outage() const {
  const std::scoped_lock lock(mutex_);
  return outage_;
}

}  // namespace weir::server
