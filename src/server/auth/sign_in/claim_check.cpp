#include "server/auth/sign_in/claim_check.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "util/error.h"
#include "util/json_parser.h"
#include "util/text.h"

namespace weir::server {
namespace {

// By how much the provider's clock may be ahead of the cluster's.
constexpr int64_t kMaxClockSkewSeconds = 60;
constexpr double kMaxUnixTime = 1e15;
// OpenID Connect Core 1.0, section 2.
constexpr size_t kMaxSubjectBytes = 255;

template <typename... Arguments>
[[noreturn]] void refuse_token(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  throw Error(ErrorCode::unauthenticated, "the provider's token {}",
              fmt::format(format, std::forward<Arguments>(arguments)...));
}

std::string get_string_claim(const nlohmann::json& claims, const std::string& name) {
  std::string value = get_json_string(claims, name);
  if (value.empty()) {
    refuse_token("has no text in the claim {}", quote_text(name));
  }
  return value;
}

// A single string counts as a list of one, and an absent claim as an empty list.
std::vector<std::string> get_list_claim(const nlohmann::json& claims, const std::string& name) {
  const nlohmann::json value = claims.value(name, nlohmann::json());
  if (value.is_object() || !std::ranges::all_of(value, &nlohmann::json::is_string)) {
    refuse_token("has no list of strings in the claim {}", quote_text(name));
  }
  return {value.begin(), value.end()};
}

int64_t get_time_claim(const nlohmann::json& claims, const std::string& name) {
  const nlohmann::json value = claims.value(name, nlohmann::json());
  if (!value.is_number() || value < 0 || value > kMaxUnixTime) {
    refuse_token("has no time in the claim {}", quote_text(name));
  }
  return value.get<int64_t>();
}

void check_times(const nlohmann::json& claims, int64_t unix_time) {
  if (const int64_t expiry_time = get_time_claim(claims, "exp"); expiry_time <= unix_time) {
    refuse_token("expired {} s ago", unix_time - expiry_time);
  }
  const int64_t start_time = std::max(get_time_claim(claims, "iat"),
                                      claims.contains("nbf") ? get_time_claim(claims, "nbf") : 0);
  if (start_time > unix_time + kMaxClockSkewSeconds) {
    refuse_token("is valid only in {} s; compare the provider's clock with the voters'",
                 start_time - unix_time);
  }
}

bool match_subject(std::string_view pattern, std::string_view subject) {
  return pattern.ends_with('*') ? subject.starts_with(pattern.substr(0, pattern.size() - 1))
                                : subject == pattern;
}

int64_t count_seconds(Milliseconds duration) {
  return std::chrono::floor<std::chrono::seconds>(duration).count();
}

std::string get_user_identity(const SignInOptions& options, const nlohmann::json& claims) {
  std::string identity = get_string_claim(claims, options.identity_claim);
  // Some providers omit the claim, and some send it as a string.
  const nlohmann::json is_verified = claims.value("email_verified", nlohmann::json(true));
  if (options.identity_claim == "email" && is_verified != true && is_verified != "true") {
    refuse_token("has the unverified email address {}", quote_text(identity));
  }
  if (std::ranges::count(options.workloads, identity, &WorkloadRule::identity) > 0) {
    refuse_token("names {}, which is the identity of a workload", quote_text(identity));
  }
  return identity;
}

void add_user_fields(const SignInOptions& options, const nlohmann::json& claims, int64_t unix_time,
                     proto::SignInRecord& record) {
  if (claims.contains("azp") && claims["azp"] != options.client_id) {
    refuse_token("was issued to the client {}, and not to {}", quote_text(claims["azp"].dump()),
                 quote_text(options.client_id));
  }
  record.set_proposed_identity(get_user_identity(options, claims));
  if (claims.contains("_claim_names") && claims["_claim_names"].contains(options.groups_claim)) {
    refuse_token("refers to another source for the claim {}; make the provider list fewer groups",
                 quote_text(options.groups_claim));
  }
  for (const std::string& group : get_list_claim(claims, options.groups_claim)) {
    record.add_provider_groups(group);
  }
  const int64_t issue_time = std::min(get_time_claim(claims, "iat"), unix_time);
  const int64_t expiry_time = issue_time + count_seconds(options.token_lifetime);
  if (expiry_time <= unix_time) {
    refuse_token("is {} s old, and sign_in.token_lifetime is {}", unix_time - issue_time,
                 format_duration(options.token_lifetime));
  }
  record.set_expiry_unix_time(expiry_time);
}

}  // namespace

proto::SignInRecord check_claims(const SignInOptions& options, const nlohmann::json& claims,
                                 int64_t unix_time) {
  check_times(claims, unix_time);
  proto::SignInRecord record;
  record.set_issuer(get_string_claim(claims, "iss"));
  record.set_subject(get_string_claim(claims, "sub"));
  record.set_issue_unix_time(get_time_claim(claims, "iat"));
  const std::vector<std::string> audiences = get_list_claim(claims, "aud");
  const auto is_intended_for = [&](const std::string& issuer, const std::string& audience) {
    return issuer == record.issuer() && std::ranges::count(audiences, audience) > 0;
  };
  for (const WorkloadRule& rule : options.workloads) {
    if (is_intended_for(rule.issuer, rule.audience) &&
        match_subject(rule.subject, record.subject())) {
      record.set_is_workload(true);
      record.set_proposed_identity(rule.identity);
      record.set_expiry_unix_time(unix_time + count_seconds(rule.token_lifetime));
      return record;
    }
  }
  if (!is_intended_for(options.issuer, options.client_id)) {
    refuse_token("has the issuer {}, the audience {} and the subject {}, which no rule accepts",
                 quote_text(record.issuer()), quote_text(fmt::to_string(fmt::join(audiences, " "))),
                 quote_text(record.subject()));
  }
  if (record.subject().size() > kMaxSubjectBytes) {
    refuse_token("has a subject of more than {} bytes", kMaxSubjectBytes);
  }
  add_user_fields(options, claims, unix_time, record);
  return record;
}

}  // namespace weir::server
