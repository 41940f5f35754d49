// The variable WEIR_TOKEN. It names no host, so it goes only to the origin of the remote's URL and
// to the nodes that this origin lists, and never across a network in plain text. Thread-safe.

#pragma once

#include "client/store/git_command.h"
#include "net/address.h"

namespace weir::client {

// Empty if it is not set.
std::string read_token_variable();

// Makes `value` count as the variable's value, in a process that outlives its token. Returns
// whether that changes it.
bool replace_token_variable(std::string_view value);

bool is_plain_text(const net::Url& url);

// Makes `command`, and the Git commands that it runs in submodules, use the token for `origins`.
void add_token_helper(const std::vector<std::string>& origins, GitCommand& command);

}  // namespace weir::client
