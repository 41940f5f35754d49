#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <optional>

#include "server/auth/sign_in/signed_token.h"
#include "util/clock.h"
#include "util/error.h"

namespace weir::server {

// The current keys of one issuer. A token that a known key has signed needs no request, also during
// an outage of the issuer. Any other token may have a new key, so it waits for a fetch that starts
// after it has arrived. Waiters share that fetch. Thread-safe.
class IssuerKeys {
 public:
  // Anybody can send a token with an unknown key, so the threads that wait are bounded.
  static constexpr size_t kMaxWaiterCount = 256;

  // `fetch_keys` returns the issuer's JSON Web Key Set, or throws Error. Two of its calls start at
  // least `min_fetch_interval` apart.
  IssuerKeys(std::string issuer, std::function<std::string()> fetch_keys,
             Clock::duration min_fetch_interval);

  // Throws unauthenticated unless the issuer has signed `token`, unavailable if that depends on
  // keys that cannot be fetched, and overloaded past kMaxWaiterCount.
  void verify_signature(const SignedToken& token);

  // Replaces the keys by those that the issuer lists after this call has started. Throws
  // unavailable, and then keeps the old keys.
  void refresh_keys();

 private:
  std::shared_ptr<const SigningKeySet> get_keys();

  const std::string issuer_;
  const std::function<std::string()> fetch_keys_;
  const Clock::duration min_fetch_interval_;
  std::atomic<size_t> waiter_count_ = 0;

  std::mutex fetch_mutex_;  // Held during a fetch, and locked before `keys_mutex_`.
  Clock::time_point fetch_start_time_ = Clock::time_point::min();
  std::optional<Error> fetch_error_;  // Of the fetch that started then.

  std::mutex keys_mutex_;
  std::shared_ptr<const SigningKeySet> keys_ = std::make_shared<SigningKeySet>();
};

}  // namespace weir::server
