#include "server/node/sign_in_config.h"

#include "net/openid_discovery.h"
#include "replication/model/tokens.h"
#include "util/text.h"

namespace weir::server {
namespace {

void read_token_lifetime(ConfigTable& table, const std::string& key, Milliseconds& lifetime) {
  table.read_duration(key, lifetime);
  if (lifetime < SignInOptions::kMinTokenLifetime || lifetime > SignInOptions::kMaxTokenLifetime) {
    table.fail(key,
               fmt::format("expected {} to {}", format_duration(SignInOptions::kMinTokenLifetime),
                           format_duration(SignInOptions::kMaxTokenLifetime)));
  }
}

// An issuer such as a public CI service signs tokens for any audience that a stranger's job names.
std::string parse_subject_pattern(std::string pattern) {
  if (pattern == "*" || pattern.find('*') < pattern.size() - 1) {
    throw Error(ErrorCode::invalid_input, "expected a subject, or its start followed by '*'");
  }
  return pattern;
}

WorkloadRule read_workload_rule(ConfigTable& table, const std::string& prefix,
                                Milliseconds default_lifetime) {
  for (const char* field : {"issuer", "audience", "subject", "identity"}) {
    table.require_key(prefix + field);
  }
  WorkloadRule rule{.token_lifetime = default_lifetime};
  table.read_parsed(prefix + "issuer", rule.issuer, net::check_secure_url);
  table.read_text(prefix + "audience", rule.audience);
  table.read_parsed(prefix + "subject", rule.subject, parse_subject_pattern);
  table.read_parsed(prefix + "identity", rule.identity, [](std::string identity) {
    replication::check_identity(identity);
    return identity;
  });
  read_token_lifetime(table, prefix + "token_lifetime", rule.token_lifetime);
  return rule;
}

}  // namespace

SignInOptions read_sign_in_options(ConfigTable& table) {
  SignInOptions options;
  if (table.has_key("sign_in.issuer") || table.has_key("sign_in.client_id")) {
    table.require_key("sign_in.issuer");
    table.require_key("sign_in.client_id");
  }
  table.read_parsed("sign_in.issuer", options.issuer, net::check_secure_url);
  table.read_text("sign_in.client_id", options.client_id);
  table.read_text("sign_in.scopes", options.scopes);
  table.read_text("sign_in.identity_claim", options.identity_claim);
  table.read_text("sign_in.groups_claim", options.groups_claim);
  read_token_lifetime(table, "sign_in.token_lifetime", options.token_lifetime);
  table.read_path("sign_in.ca", options.ca_file);
  table.read_text("sign_in.proxy", options.proxy);
  for (size_t index = 0; index < table.get_table_count("sign_in.workloads"); ++index) {
    options.workloads.push_back(read_workload_rule(
        table, fmt::format("sign_in.workloads[{}].", index), options.token_lifetime));
  }
  options.portable_text = table.format_table("sign_in", /*omitted_key=*/"proxy");
  return options;
}

}  // namespace weir::server
