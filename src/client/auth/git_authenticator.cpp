#include "client/auth/git_authenticator.h"

#include <atomic>

#include "client/auth/netrc.h"
#include "client/auth/token_variable.h"
#include "platform/environment.h"
#include "util/text.h"
#include "wire/token.h"

namespace weir::client {
namespace {

// A command has failed long before this. A daemon asks again, since the user may have logged in.
constexpr Milliseconds kFillInterval = std::chrono::seconds(10);

std::atomic<bool> is_renewal_enabled = false;

std::optional<NetrcLogin> read_netrc_login(const net::Url& url) {
  try {
    const Bytes netrc = read_file_if_exists(expand_home_directory("~/.netrc")).value_or("");
    return find_netrc_login(netrc, url.address.host, url.user);
  } catch (const Error&) {
    return std::nullopt;  // Git ignores an unreadable file too.
  }
}

}  // namespace

void enable_credential_renewal() {
  is_renewal_enabled = true;
}

GitAuthenticator::GitAuthenticator(net::Url url, Options options)
    : git_dir_(std::move(options.git_dir)),
      remote_origin_(url.get_origin()),
      is_proactive_(options.is_proactive),
      server_kind_(options.is_cluster ? ServerKind::cluster : ServerKind::unknown) {
  select_url(std::move(url));
}

void GitAuthenticator::select_url(net::Url url) {
  url_ = std::move(url);
  // Other hosts take https://TOKEN@HOST. As a user name, the token would appear in Git's prompt.
  if (url_.password.empty() && url_.user.starts_with(wire::kTokenPrefix)) {
    url_.password = std::exchange(url_.user, {});
  }
  const bool may_use_variable = url_.get_origin() == remote_origin_ && !is_plain_text(url_) &&
                                server_kind_ != ServerKind::other;
  const std::string token = may_use_variable ? read_token_variable(remote_origin_) : "";
  credential_.reset();
  if (!token.empty() && server_kind_ == ServerKind::unknown) {
    authorization_.clear();
    has_explicit_token_ = true;
    return;
  }
  NetrcLogin login{url_.user, token.empty() ? url_.password : token};
  has_explicit_token_ = !login.password.empty();
  url_permits_login_ = url_.password.empty() && url_.get_origin() == remote_origin_;
  if (login.password.empty()) {
    login = read_netrc_login(url_).value_or(login);
  }
  authorization_ =
      login == NetrcLogin() ? "" : net::format_basic_authorization(login.user, login.password);
}

// A mount may be offered WEIR_TOKEN at any time.
bool GitAuthenticator::may_use_login() const {
  return url_permits_login_ && read_token_variable(remote_origin_).empty();
}

std::string GitAuthenticator::get_authorization() {
  if (std::string value = may_use_login() ? login_.get_authorization() : ""; !value.empty()) {
    return value;
  }
  const std::scoped_lock lock(mutex_);
  if (std::exchange(is_proactive_, false) && !has_explicit_token_) {
    ask_credential_helpers("");
  }
  return authorization_;
}

void GitAuthenticator::handle_acceptance(const std::string& authorization) {
  const std::scoped_lock lock(mutex_);
  if (authorization == authorization_ && credential_ && !std::exchange(is_approved_, true)) {
    credential_->approve();
    next_fill_time_ = Deadline::min();
  }
}

bool GitAuthenticator::handle_refusal(const std::string& authorization,
                                      std::string_view challenge) {
  if (const std::string value = may_use_login() ? login_.replace_authorization(authorization) : "";
      !value.empty()) {
    return value != authorization;
  }
  const std::scoped_lock lock(mutex_);
  if (server_kind_ == ServerKind::unknown && has_token_variable()) {
    server_kind_ =
        challenge == net::kAuthenticationChallenge ? ServerKind::cluster : ServerKind::other;
    select_url(url_);
  }
  if (authorization == authorization_) {
    if (const auto refused = std::exchange(credential_, std::nullopt)) {
      refused->reject();
    }
    if (is_renewal_enabled) {
      select_url(url_);
    }
  }
  if (authorization == authorization_ && (!has_explicit_token_ || is_renewal_enabled)) {
    ask_credential_helpers(challenge);
  }
  if (authorization_.empty() && is_plain_text(url_) && has_token_variable()) {
    throw Error(ErrorCode::permission_denied,
                "{} asks for a token, and WEIR_TOKEN is not sent in plain text; use an https URL",
                url_.get_origin());
  }
  return authorization != authorization_;
}

// As in Git, the credentials of one host are not sent to another.
void GitAuthenticator::handle_redirect(std::string_view url) {
  net::Url target = net::Url::parse(url);
  const std::scoped_lock lock(mutex_);
  if (target.get_origin() != url_.get_origin()) {
    server_kind_ = ServerKind::unknown;
    next_fill_time_ = Deadline::min();
    select_url(std::move(target));
  }
}

void GitAuthenticator::ask_credential_helpers(std::string_view challenge) {
  if (Clock::now() < next_fill_time_) {
    return;
  }
  const std::string user = url_.user.empty() ? "" : net::encode_url_component(url_.user) + "@";
  std::string description =
      fmt::format("url={}://{}{}{}\n", url_.scheme, user, url_.get_authority(), url_.path);
  if (!challenge.empty()) {
    description += fmt::format("wwwauth[]={}\n", challenge);
  }
  credential_ = GitCredential::fill(git_dir_, description);
  is_approved_ = false;
  next_fill_time_ = get_deadline_after(kFillInterval);
  if (credential_) {
    authorization_ = credential_->format_authorization();
  }
}

}  // namespace weir::client
