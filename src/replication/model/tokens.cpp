#include "replication/model/tokens.h"

#include <algorithm>
#include <array>

#include "util/text.h"

namespace weir::replication {
namespace {

constexpr Table<Token> kTokens{TableId::tokens};

// Indexed by Scope.
constexpr std::array<std::string_view, 3> kScopeNames = {"read", "write", "admin"};

}  // namespace

std::string_view to_string(Scope scope) {
  return kScopeNames.at(static_cast<size_t>(scope));
}

Scope parse_scope(std::string_view name) {
  const auto* match = std::ranges::find(kScopeNames, name);
  if (match == kScopeNames.end()) {
    throw Error(ErrorCode::invalid_input, "unknown scope {}: expected read, write or admin",
                quote_text(name));
  }
  return static_cast<Scope>(match - kScopeNames.begin());
}

bool Token::has_scope(std::optional<RepositoryId> repository_id, Scope scope) const {
  return std::ranges::any_of(grants, [&](const Grant& grant) {
    return grant.scope >= scope && (!grant.repository_id || grant.repository_id == repository_id);
  });
}

std::optional<Token> find_token(const State& state, std::string_view id) {
  return state.find(kTokens.make_key(id));
}

std::vector<Token> list_tokens(const State& state) {
  return state.list(kTokens.make_key());
}

Empty CreateToken::apply(State& state) const {
  const std::string& identity = token.identity;
  if (identity.empty() || identity.size() > kMaxIdentityLength ||
      escape_text(identity) != identity) {
    throw Error(ErrorCode::invalid_input,
                "invalid identity {}: expected 1 to {} bytes and no control characters",
                quote_text(identity), kMaxIdentityLength);
  }
  if (find_token(state, token.id)) {
    throw Error(ErrorCode::conflict, "token {} already exists", quote_text(token.id));
  }
  state.put(kTokens.make_key(token.id), token);
  return {};
}

Empty RevokeToken::apply(State& state) const {
  if (!find_token(state, id)) {
    throw Error(ErrorCode::not_found, "no token has that id");
  }
  state.erase(kTokens.make_key(id));
  return {};
}

}  // namespace weir::replication
