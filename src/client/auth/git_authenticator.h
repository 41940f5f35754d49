#pragma once

#include <atomic>
#include <mutex>

#include "client/auth/git_credential.h"
#include "client/auth/login_renewal.h"
#include "net/address.h"
#include "net/http_client.h"

namespace weir::client {

// Finds a token in the WEIR_TOKEN variable, in the URL, in a login, in ~/.netrc, and
// then, if the server asks for one, through `git credential`. A helper is told to store a token
// that works and to erase one that is refused, and is asked again when a working token expires.
//
// The remote's origin gets WEIR_TOKEN only if it is known to be a cluster, or asks as a node does.
class GitAuthenticator final : public net::Authenticator {
 public:
  struct Options {
    Path git_dir;               // The repository whose helpers apply, or empty.
    bool is_proactive = false;  // The helpers are asked before the first request.
    bool is_cluster = false;    // Known from an earlier command.
  };

  GitAuthenticator(net::Url url, Options options);

  std::string get_authorization() override;
  void handle_acceptance(const std::string& authorization) override;
  bool handle_refusal(const std::string& authorization, std::string_view challenge) override;
  void handle_redirect(std::string_view url) override;

 private:
  enum class ServerKind : uint8_t { unknown, cluster, other };

  void select_url(net::Url url);
  bool may_use_login() const;
  void ask_credential_helpers(std::string_view challenge);

  const Path git_dir_;
  const std::string remote_origin_;           // WEIR_TOKEN follows no redirect to another origin.
  LoginAuthorization login_{remote_origin_};  // Used without `mutex_`, since a renewal is slow.
  std::atomic<bool> url_permits_login_ = false;
  std::mutex mutex_;  // Held while a helper runs, so the user is asked once.
  bool is_proactive_;
  ServerKind server_kind_;  // The first refusal determines it.
  net::Url url_;
  std::string authorization_;
  bool has_explicit_token_ = false;  // In WEIR_TOKEN or the URL. Its refusal ends a command.
  Deadline next_fill_time_ = Deadline::min();  // The helpers are not asked before this time.
  std::optional<GitCredential> credential_;  // The source of `authorization_`, if that is a helper.
  bool is_approved_ = false;
};

// For a process that outlives its tokens: after a refusal, every source is read again, and the
// helpers are asked even if a token was given. Thread-safe.
void enable_credential_renewal();

}  // namespace weir::client
