#include "server/metrics/usage_log.h"

#include <algorithm>

namespace weir::server {
namespace {

int64_t get_minute_number(Clock::time_point time) {
  return std::chrono::floor<std::chrono::minutes>(time.time_since_epoch()).count();
}

}  // namespace

void UsageLog::record_sent_bytes(const std::string& identity, uint64_t byte_count,
                                 Clock::time_point now) {
  const int64_t number = get_minute_number(now);
  const std::scoped_lock lock(mutex_);
  UsageMinute& minute = minutes_.at(number % kMinuteCount);
  if (minute.number < number) {
    minute = {.number = number};
  }
  minute.bytes_by_identity[identity] += byte_count;
}

std::vector<IdentityUsage> UsageLog::list_top_identities(size_t max_count,
                                                         Clock::time_point now) const {
  absl::flat_hash_map<std::string, uint64_t> totals;
  for (const UsageMinute& minute : minutes_) {
    const std::scoped_lock lock(mutex_);
    if (minute.number > get_minute_number(now) - kMinuteCount) {
      for (const auto& [identity, byte_count] : minute.bytes_by_identity) {
        totals[identity] += byte_count;
      }
    }
  }
  std::vector<IdentityUsage> usages;
  usages.reserve(totals.size());
  for (const auto& [identity, byte_count] : totals) {
    usages.push_back({identity, byte_count});
  }
  std::ranges::sort(usages, std::greater(), &IdentityUsage::sent_bytes);
  usages.resize(std::min(usages.size(), max_count));
  return usages;
}

}  // namespace weir::server
