#include "client/transport/site_report.h"

#include "wire/site.h"

namespace weir::client {

void SiteObserver::record_response(const net::Headers& headers, Clock::time_point now) {
  const std::string_view name = headers.find(wire::kSiteHeader).value_or("");
  const std::scoped_lock lock(mutex_);
  if (!report_ || report_->name != name) {
    report_ = SiteReport{std::string(name)};
  }
  if (const auto address = headers.find(wire::kUsePeersHeader); address && !name.empty()) {
    report_->peer_address = *address;
    advice_time_ = now;
  }
}

std::optional<SiteReport> SiteObserver::find_report(Clock::time_point now) const {
  const std::scoped_lock lock(mutex_);
  return report_ && now - advice_time_ >= kAdviceDuration ? SiteReport{report_->name} : report_;
}

}  // namespace weir::client
