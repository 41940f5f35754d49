#pragma once

#include <list>
#include <map>

#include "net/http_client.h"
#include "net/openid_discovery.h"
#include "platform/threads.h"
#include "replication/model/tokens.h"
#include "replication/replica.h"
#include "server/auth/sign_in/issuer_keys.h"
#include "server/auth/sign_in/sign_in_options.h"
#include "server/metrics/metrics.h"

namespace weir::server {

struct IssuedToken {
  std::string text;
  replication::Token token;
};

// Gives a token of the cluster for a token of a configured issuer, however the caller has obtained
// that. This is the only part of a node that contacts a provider. Thread-safe.
class TokenExchange {
 public:
  // The references must outlive it. On an edge it contacts nobody, since voters serve the exchange.
  TokenExchange(SignInOptions options, replication::Replica& replica, Metrics& metrics);
  ~TokenExchange() { stop_source_.request_stop(); }

  // Cancels the requests to providers.
  void stop() { stop_source_.request_stop(); }

  const SignInOptions& get_options() const { return options_; }

  // Throws unauthenticated for a token that is not accepted, and the errors of replication::SignIn.
  IssuedToken exchange_token(std::string provider_token);

  // The endpoints of the users' provider, from the latest fetch of its keys. Throws unavailable if
  // none has succeeded, and invalid_input if there is no provider, or it has no code flow.
  net::ProviderEndpoints get_user_endpoints();
  // Returns the ID token for the code of a browser's sign-in, or throws unauthenticated.
  std::string redeem_code(const std::string& code, const std::string& code_verifier,
                          const std::string& redirect_uri);

 private:
  void add_issuer(const std::string& issuer);

  const SignInOptions options_;
  replication::Replica& replica_;
  prometheus::Counter& sign_in_count_;
  prometheus::Counter& key_fetch_failure_count_;
  std::stop_source stop_source_;
  net::HttpClient http_client_;
  std::map<std::string, IssuerKeys> keys_by_issuer_;  // Constant after the constructor.
  std::mutex mutex_;                                  // Guards the field below.
  std::optional<net::ProviderEndpoints> user_endpoints_;
  std::list<PeriodicTask> refresh_tasks_;
};

}  // namespace weir::server
