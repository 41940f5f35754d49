// The text of a token, as users hold it: "weir1_" ID "_" SECRET, both in hex.

#pragma once

#include "replication/model/tokens.h"

namespace weir::server {

// Sets token.id and token.secret_hash to new random values, and returns the token's text.
std::string generate_token_text(replication::Token& token);

// Returns the record behind `text`, if it exists and the secret is right. Ignores the expiry.
std::optional<replication::Token> find_token_by_text(const replication::State& state,
                                                     std::string_view text);

}  // namespace weir::server
