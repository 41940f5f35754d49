#pragma once

#include <mutex>

#include "net/address.h"
#include "net/http_client.h"

namespace weir::client {

// Finds a token where stock Git would, after the WEIR_TOKEN variable: in the URL, and then, if the
// server asks for one, through `git credential`, which runs the user's helpers or prompts.
// A helper is told to store a token that works and to erase one that is refused.
class GitAuthenticator final : public net::Authenticator {
 public:
  explicit GitAuthenticator(net::Url url);

  std::string get_authorization() override;
  void handle_acceptance() override;
  bool handle_refusal(const std::string& authorization) override;

 private:
  void ask_credential_helpers();

  const net::Url url_;
  std::mutex mutex_;  // Held while a helper runs, so the user is asked once.
  std::string authorization_;
  bool can_ask_helpers_ = true;
  // The output of `git credential fill`, until the server has accepted or refused it.
  std::optional<Bytes> unconfirmed_credential_;
};

}  // namespace weir::client
