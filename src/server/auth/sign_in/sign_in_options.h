// The table [sign_in] of a voter's configuration. It holds no secret.

#pragma once

#include <string>
#include <vector>

#include "platform/file.h"
#include "util/clock.h"

namespace weir::server {

// Gives `identity` to the jobs that present a token with these claims.
struct WorkloadRule {
  std::string issuer;
  std::string audience;
  std::string subject;  // A final '*' matches any rest.
  std::string identity;
  Milliseconds token_lifetime{0};
};

struct SignInOptions {
  static constexpr Milliseconds kMinTokenLifetime = std::chrono::seconds(2);
  static constexpr Milliseconds kMaxTokenLifetime = std::chrono::hours(24);

  std::string issuer;  // Of the users' provider. Empty if users cannot sign in.
  std::string client_id;
  std::string scopes = "openid email profile offline_access";
  std::string identity_claim = "email";
  std::string groups_claim = "groups";
  Milliseconds token_lifetime = std::chrono::hours(1);
  std::vector<WorkloadRule> workloads;  // The first that matches applies.

  // How the voter reaches every issuer.
  Path ca_file;
  std::string proxy;

  // For backups: the table as TOML, without `proxy`, whose URL may have a password.
  std::string portable_text;
};

}  // namespace weir::server
