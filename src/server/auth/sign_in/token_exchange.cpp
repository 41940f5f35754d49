#include "server/auth/sign_in/token_exchange.h"

#include <spdlog/spdlog.h>

#include "replication/model/groups.h"
#include "replication/model/users.h"
#include "server/auth/sign_in/claim_check.h"
#include "server/auth/token_text.h"
#include "util/json_parser.h"
#include "util/text.h"

namespace weir::server {
namespace {

// A key that its issuer has withdrawn is accepted for at most this long.
constexpr std::chrono::seconds kKeyRefreshInterval{60};
constexpr std::chrono::seconds kMinKeyFetchInterval{1};

// An account may be in hundreds of groups, and few of them matter to the cluster.
void erase_unused_groups(const replication::State& state, proto::SignInRecord& record) {
  auto& groups = *record.mutable_provider_groups();
  const auto is_unused = [&](const std::string& name) {
    return list_groups_of_provider_group(state, name).empty();
  };
  groups.erase(std::remove_if(groups.begin(), groups.end(), is_unused), groups.end());
}

}  // namespace

TokenExchange::TokenExchange(SignInOptions options, replication::Replica& replica, Metrics& metrics)
    : options_(std::move(options)),
      replica_(replica),
      sign_in_count_(metrics.add_counter("weir_sign_ins_total",
                                         "Tokens given in exchange for a provider's token")),
      key_fetch_failure_count_(
          metrics.add_counter("weir_provider_key_fetch_failures_total",
                              "Periodic fetches of an issuer's keys that failed")),
      http_client_({.tls = {.ca_file = options_.ca_file}, .proxy = options_.proxy}) {
  if (replica.get_options().self.role != replication::Role::voter) {
    return;
  }
  add_issuer(options_.issuer);
  for (const WorkloadRule& rule : options_.workloads) {
    add_issuer(rule.issuer);
  }
}

void TokenExchange::add_issuer(const std::string& issuer) {
  if (issuer.empty() || keys_by_issuer_.contains(issuer)) {
    return;
  }
  const auto fetch_keys = [this, issuer] {
    const std::stop_token stop_token = stop_source_.get_token();
    const net::ProviderEndpoints endpoints =
        fetch_provider_endpoints(http_client_, issuer, stop_token);
    if (issuer == options_.issuer) {
      const std::scoped_lock lock(mutex_);
      user_endpoints_ = endpoints;
    }
    return http_client_.send(net::make_provider_request(endpoints.keys_url, stop_token)).body;
  };
  IssuerKeys& keys =
      keys_by_issuer_.try_emplace(issuer, issuer, fetch_keys, kMinKeyFetchInterval).first->second;
  refresh_tasks_.emplace_back("provider keys", kKeyRefreshInterval,
                              [this, &keys](const std::stop_token& /*stop_token*/) {
                                try {
                                  keys.refresh_keys();
                                } catch (const Error& error) {
                                  key_fetch_failure_count_.Increment();
                                  spdlog::warn("{}", error.what());
                                }
                              });
}

net::ProviderEndpoints TokenExchange::get_user_endpoints() {
  const auto keys = keys_by_issuer_.find(options_.issuer);
  std::unique_lock lock(mutex_);
  if (!user_endpoints_ && keys != keys_by_issuer_.end()) {
    lock.unlock();
    keys->second.refresh_keys();
    lock.lock();
  }
  if (!user_endpoints_ || user_endpoints_->authorization_url.empty() ||
      user_endpoints_->token_url.empty()) {
    throw Error(ErrorCode::invalid_input,
                "this cluster has no identity provider that offers the code flow");
  }
  return *user_endpoints_;
}

std::string TokenExchange::redeem_code(const std::string& code, const std::string& code_verifier,
                                       const std::string& redirect_uri) {
  const nlohmann::json response = post_provider_form(http_client_, get_user_endpoints().token_url,
                                                     {{"grant_type", "authorization_code"},
                                                      {"client_id", options_.client_id},
                                                      {"code", code},
                                                      {"code_verifier", code_verifier},
                                                      {"redirect_uri", redirect_uri}},
                                                     stop_source_.get_token());
  net::check_no_refusal(response);
  return get_json_string(response, "id_token");
}

IssuedToken TokenExchange::exchange_token(std::string provider_token) {
  if (keys_by_issuer_.empty()) {
    throw Error(ErrorCode::invalid_input, "node {} has no issuer in its table [sign_in]",
                replica_.get_options().self.name);
  }
  const SignedToken signed_token(std::move(provider_token));
  const nlohmann::json& claims = signed_token.get_unverified_claims();
  const std::string issuer = get_json_string(claims, "iss");
  const auto keys = keys_by_issuer_.find(issuer);
  if (keys == keys_by_issuer_.end()) {
    throw Error(ErrorCode::unauthenticated,
                "the provider's token has the issuer {}, which node {} is not configured to trust",
                quote_text(issuer), replica_.get_options().self.name);
  }
  keys->second.verify_signature(signed_token);
  replication::SignIn command{check_claims(options_, claims, replica_.get_unix_time())};

  IssuedToken issued{
      .token = {.expiry_unix_time = command.record.expiry_unix_time(), .is_from_sign_in = true}};
  issued.text = generate_token_text(issued.token);
  command.record.set_token_id(issued.token.id);
  command.record.set_secret_hash(issued.token.secret_hash);
  replication::State state = *replica_.read_current_state();
  erase_unused_groups(state, command.record);
  command.apply(state);  // On a copy, so that a refusal costs no log entry.
  issued.token.identity = replica_.submit(command);

  sign_in_count_.Increment();
  spdlog::info("{} signed in as subject {} of {}, and got token {}",
               quote_text(issued.token.identity), quote_text(command.record.subject()), issuer,
               issued.token.id);
  return issued;
}

}  // namespace weir::server
