// `weir credential`: the credential helper through which stock Git gets the token of a login.

#pragma once

#include "client/store/git_command.h"

namespace weir::client {

// Makes `command` use the login of `url`, if there is one, for the nodes of its cluster too.
void add_login_helper(const std::string& url, const std::vector<std::string>& node_urls,
                      GitCommand& command);

// These edit the user's global Git configuration. The helper hides every other one for `origin`,
// which would store the short-lived tokens.
void install_login_helper(const std::string& origin);
void uninstall_login_helper(const std::string& origin);

// Returns the helper's output for `action` and the lines of `input` (gitcredentials(7)).
std::string run_login_helper(const std::string& origin, std::string_view action,
                             std::string_view input);

}  // namespace weir::client
