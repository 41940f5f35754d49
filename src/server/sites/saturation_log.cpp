#include "server/sites/saturation_log.h"

#include <algorithm>

namespace weir::server {
namespace {

net::IpAddress get_network_prefix(const net::IpAddress& address) {
  return address.keep_prefix(address.get_bit_count() == 32 ? 16 : 48);
}

}  // namespace

std::optional<Saturation> SaturationLog::NetworkRecord::find_saturation(
    Clock::time_point now) const {
  const Saturation current{.network = latest.network,
                           .sent_bytes = static_cast<uint64_t>(latest.sent_bytes->Value()),
                           .duration = latest.end_time - latest.start_time,
                           .end_time = latest.end_time};
  const bool is_listed = current.duration >= kMinDuration && current.sent_bytes >= kMinSentBytes;
  const std::optional<Saturation> saturation = is_listed ? current : earlier;
  return saturation && now - saturation->end_time < kMaxAge ? saturation : std::nullopt;
}

std::shared_ptr<prometheus::Counter> SaturationLog::record_request(const net::IpAddress& address,
                                                                   Clock::time_point now) {
  const auto has_ended = [&](const Episode& episode) { return now - episode.end_time >= kMaxGap; };
  const auto start_episode = [&] { return Episode{{address, address.get_bit_count()}, now, now}; };
  const net::IpAddress prefix = get_network_prefix(address);
  if (!records_by_prefix_.contains(prefix)) {
    std::erase_if(records_by_prefix_, [&](const auto& entry) {
      return has_ended(entry.second.latest) && !entry.second.find_saturation(now);
    });
    if (records_by_prefix_.size() == kMaxNetworkCount) {
      return nullptr;
    }
    records_by_prefix_.emplace(prefix, NetworkRecord{start_episode()});
  }
  NetworkRecord& record = records_by_prefix_.at(prefix);
  if (has_ended(record.latest)) {
    record = {start_episode(), record.find_saturation(now)};
  }
  record.latest.network = record.latest.network.extend_to(address);
  record.latest.end_time = now;
  return record.latest.sent_bytes;
}

std::vector<Saturation> SaturationLog::list_saturations(Clock::time_point now) const {
  std::vector<Saturation> saturations;
  for (const auto& [prefix, record] : records_by_prefix_) {
    if (const std::optional<Saturation> saturation = record.find_saturation(now)) {
      saturations.push_back(*saturation);
    }
  }
  std::ranges::sort(saturations, std::greater(), &Saturation::sent_bytes);
  return saturations;
}

}  // namespace weir::server
