#include "server/auth/sign_in/issuer_keys.h"

#include <absl/cleanup/cleanup.h>

#include <thread>

#include "util/text.h"

namespace weir::server {

IssuerKeys::IssuerKeys(std::string issuer, std::function<std::string()> fetch_keys,
                       Clock::duration min_fetch_interval)
    : issuer_(std::move(issuer)),
      fetch_keys_(std::move(fetch_keys)),
      min_fetch_interval_(min_fetch_interval) {}

void IssuerKeys::verify_signature(const SignedToken& token) {
  if (get_keys()->verify_signature(token)) {
    return;
  }
  const absl::Cleanup end_wait = [this] { --waiter_count_; };
  if (++waiter_count_ > kMaxWaiterCount) {
    throw Error(ErrorCode::overloaded, "{} sign-ins are waiting for the keys of {}",
                kMaxWaiterCount, issuer_);
  }
  refresh_keys();
  if (!get_keys()->verify_signature(token)) {
    throw Error(ErrorCode::unauthenticated,
                "no current key of {} has signed the provider's token, which names the key {}",
                issuer_, quote_text(token.get_key_id()));
  }
}

void IssuerKeys::refresh_keys() {
  const Clock::time_point call_time = Clock::now();
  const std::scoped_lock fetch_lock(fetch_mutex_);
  if (fetch_start_time_ <= call_time) {
    if (fetch_start_time_ > call_time - min_fetch_interval_) {
      std::this_thread::sleep_until(fetch_start_time_ + min_fetch_interval_);
    }
    fetch_start_time_ = Clock::now();
    try {
      auto keys = std::make_shared<const SigningKeySet>(fetch_keys_());
      fetch_error_.reset();
      const std::scoped_lock keys_lock(keys_mutex_);
      keys_ = std::move(keys);
    } catch (const Error& error) {
      fetch_error_ = error;
    }
  }
  if (fetch_error_) {
    throw Error(ErrorCode::unavailable, "this node cannot fetch the signing keys of {}: {}",
                issuer_, fetch_error_->what());
  }
}

std::shared_ptr<const SigningKeySet> IssuerKeys::get_keys() {
  const std::scoped_lock lock(keys_mutex_);
  return keys_;
}

}  // namespace weir::server
