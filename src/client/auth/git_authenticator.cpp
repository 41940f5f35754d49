#include "client/auth/git_authenticator.h"

#include "util/child_process.h"
#include "util/environment.h"
#include "util/text.h"
#include "wire/token.h"

namespace weir::client {
namespace {

ProcessResult run_git_credential(const std::string& action, ByteView description) {
  return run_process({.arguments = {"git", "credential", action}}, description);
}

std::string_view find_attribute(std::string_view description, std::string_view prefix) {
  for (const std::string_view line : split_trimmed_lines(description)) {
    if (line.starts_with(prefix)) {
      return line.substr(prefix.size());
    }
  }
  return {};
}

// Other hosts take https://TOKEN@HOST. As a user name, the token would appear in Git's prompt.
net::Url move_token_to_password(net::Url url) {
  if (url.password.empty() && url.user.starts_with(wire::kTokenPrefix)) {
    url.password = std::exchange(url.user, {});
  }
  return url;
}

}  // namespace

GitAuthenticator::GitAuthenticator(net::Url url) : url_(move_token_to_password(std::move(url))) {
  const std::string variable = find_environment_variable("WEIR_TOKEN").value_or("");
  // The variable is often filled from a file, with that file's line ending.
  const auto token_lines = split_trimmed_lines(variable);
  const std::string_view password = token_lines.empty() ? url_.password : token_lines.front();
  if (!password.empty() || !url_.user.empty()) {
    authorization_ = net::format_basic_authorization(url_.user, password);
  }
  can_ask_helpers_ = password.empty();
}

std::string GitAuthenticator::get_authorization() {
  const std::scoped_lock lock(mutex_);
  return authorization_;
}

void GitAuthenticator::handle_acceptance() {
  const std::scoped_lock lock(mutex_);
  if (const auto credential = std::exchange(unconfirmed_credential_, std::nullopt)) {
    run_git_credential("approve", *credential);
  }
}

bool GitAuthenticator::handle_refusal(const std::string& authorization) {
  const std::scoped_lock lock(mutex_);
  if (authorization == authorization_) {
    if (const auto credential = std::exchange(unconfirmed_credential_, std::nullopt)) {
      run_git_credential("reject", *credential);
    } else if (std::exchange(can_ask_helpers_, false)) {
      ask_credential_helpers();
    }
  }
  return authorization != authorization_;
}

void GitAuthenticator::ask_credential_helpers() {
  const std::string user = url_.user.empty() ? "" : net::encode_url_component(url_.user) + "@";
  const ProcessResult result = run_git_credential(
      "fill", fmt::format("url={}://{}{}{}\n", url_.scheme, user, url_.get_authority(), url_.path));
  if (result.exit.code == 0) {
    authorization_ = net::format_basic_authorization(find_attribute(result.output, "username="),
                                                     find_attribute(result.output, "password="));
    unconfirmed_credential_ = result.output;
  }
}

}  // namespace weir::client
