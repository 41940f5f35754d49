// `weir login`, `weir logout` and `weir whoami`. Each `url` is that of a node or of a repository.

#pragma once

#include <nlohmann/json.hpp>

#include "client/auth/provider_client.h"
#include "client/transport/progress.h"

namespace weir::client {

// The URL of the workspace around the current directory, or else WEIR_URL, or else the only login.
// Throws invalid_input if there is none.
std::string choose_default_login_url();

struct LoginResult {
  proto::StoredLogin login;
  nlohmann::json description;  // Of the token, from the node.
};

// These get a token, and store nothing.
LoginResult sign_in_user(const std::string& url,
                         absl::FunctionRef<void(const DevicePrompt&)> show_prompt);
LoginResult sign_in_workload(const std::string& url, const Path& token_file);

// Makes `weir` and Git use `login` for its origin, in place of any earlier one.
void store_login(const proto::StoredLogin& login, Progress& progress);

// Removes the login, and revokes its tokens. A failed revocation is a warning. Returns the origin.
// Throws not_found if there is no login.
std::string log_out(const std::string& url, Progress& progress);

nlohmann::json describe_caller(const std::string& url);

}  // namespace weir::client
