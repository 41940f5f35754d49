#include "server/repository/catalog_wait.h"

#include <thread>

#include "util/blocking.h"
#include "util/error.h"

namespace weir::server {
namespace {

constexpr Milliseconds kPollInterval{2};

thread_local CatalogWaitLimit* current_limit = nullptr;

}  // namespace

CatalogWaitLimit::CatalogWaitLimit(Milliseconds timeout, std::function<bool()> is_enabled)
    : timeout_(timeout), is_enabled_(std::move(is_enabled)) {
  current_limit = this;
}

CatalogWaitLimit::~CatalogWaitLimit() {
  current_limit = nullptr;
}

bool CatalogWaitLimit::is_active() {
  return current_limit != nullptr && current_limit->is_enabled_();
}

bool CatalogWaitLimit::wait_for_update(Clock::time_point start_time) {
  if (!is_active()) {
    return false;
  }
  if (Clock::now() >= start_time + current_limit->timeout_) {
    current_limit->has_expired_ = true;
    throw Error(ErrorCode::unavailable, "this node is still downloading new history");
  }
  const BlockingScope blocking;
  std::this_thread::sleep_for(kPollInterval);
  return true;
}

}  // namespace weir::server
