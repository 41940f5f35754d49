// The variable WEIR_TOKEN. It names no host, so it goes only to the origin of the remote's URL and
// to the nodes that this origin lists, and never across a network in plain text. Thread-safe.
//
// The remote's URL may change after a command has ended. So the command binds the token to a list
// of origins when it passes it to a process that outlives it, and that process uses it for no
// other.

#pragma once

#include "client/store/git_command.h"
#include "net/address.h"

namespace weir::client {

bool has_token_variable();

// Empty if it is not set, or is bound to other origins.
std::string read_token_variable(std::string_view origin);

// Returns the NAME=VALUE entry that binds the token in another process to `origins`, or to those of
// this process's own binding.
std::string format_token_binding(const std::vector<std::string>& origins);

// Returns the token with its binding, for a process that outlives its own. Empty if it is not set.
Bytes encode_token_offer(const std::vector<std::string>& origins);
// Makes the token and the binding of `offer`, if any, count as the variable's. Returns whether that
// changes either.
bool accept_token_offer(ByteView offer);

// Binds the token in this process to `origins`, unless it is bound already.
void bind_token_variable(const std::vector<std::string>& origins);

bool is_plain_text(const net::Url& url);

// Makes `command` ask only `helper` about the origin of `url`, unless that is in plain text. An
// earlier call for that origin wins.
void replace_credential_helpers(const net::Url& url, std::string_view helper, GitCommand& command);

// Makes `command`, and the Git commands that it runs in submodules, use the token for `origins`.
void add_token_helper(const std::vector<std::string>& origins, GitCommand& command);

}  // namespace weir::client
