#include "replication/model/tokens.h"

#include <algorithm>
#include <array>

#include "replication/model/groups.h"
#include "replication/model/users.h"
#include "util/text.h"

namespace weir::replication {
namespace {

constexpr Table<Token> kTokens{TableId::tokens};

// Indexed by Scope.
constexpr std::array<std::string_view, 4> kScopeNames = {"read", "write", "admin", "maintain"};
constexpr std::array<int, 4> kScopeRanks = {0, 1, 3, 2};

bool has_scope(const std::vector<Grant>& grants, std::optional<RepositoryId> repository_id,
               Scope scope) {
  return std::ranges::any_of(grants, [&](const Grant& grant) {
    return includes_scope(grant.scope, scope) &&
           (!grant.repository_id || grant.repository_id == repository_id);
  });
}

}  // namespace

bool includes_scope(Scope granted, Scope required) {
  return kScopeRanks.at(static_cast<size_t>(granted)) >=
         kScopeRanks.at(static_cast<size_t>(required));
}

std::string_view to_string(Scope scope) {
  return kScopeNames.at(static_cast<size_t>(scope));
}

Scope parse_scope(std::string_view name) {
  const auto* match = std::ranges::find(kScopeNames, name);
  if (match == kScopeNames.end()) {
    throw Error(ErrorCode::invalid_input,
                "unknown scope {}: expected read, write, maintain or admin", quote_text(name));
  }
  return static_cast<Scope>(match - kScopeNames.begin());
}

std::vector<std::string> list_groups_of_token(const State& state, const Token& token) {
  if (!token.grants.empty()) {
    return {};
  }
  return token.is_from_sign_in ? list_effective_groups(state, token.identity)
                               : list_groups_of_identity(state, token.identity);
}

bool has_scope(const State& state, const Token& token, std::optional<RepositoryId> repository_id,
               Scope scope) {
  return has_scope(token.grants, repository_id, scope) ||
         std::ranges::any_of(list_groups_of_token(state, token), [&](const std::string& name) {
           return has_scope(list_grants(get_group(state, name)), repository_id, scope);
         });
}

void check_identity(std::string_view identity) {
  if (identity.empty() || identity.size() > kMaxIdentityLength ||
      escape_text(identity) != identity) {
    throw Error(ErrorCode::invalid_input,
                "invalid identity {}: expected 1 to {} bytes and no control characters",
                quote_text(identity), kMaxIdentityLength);
  }
}

std::optional<Token> find_token(const State& state, std::string_view id) {
  std::optional<Token> token = state.find(kTokens.make_key(id));
  return token ? std::move(token) : find_sign_in_token(state, id);
}

std::vector<std::string> list_token_ids(const State& state, std::string_view identity) {
  std::vector<std::string> ids = list_sign_in_token_ids(state, identity);
  for (const Token& token : list_tokens(state)) {
    if (token.identity == identity) {
      ids.push_back(token.id);
    }
  }
  return ids;
}

std::vector<Token> list_tokens(const State& state) {
  return state.list(kTokens.make_key());
}

Empty CreateToken::apply(State& state) const {
  check_identity(token.identity);
  check_user_enabled(state, token.identity);
  if (find_token(state, token.id)) {
    throw Error(ErrorCode::conflict, "token {} already exists", quote_text(token.id));
  }
  state.put(kTokens.make_key(token.id), token);
  return {};
}

Empty RevokeToken::apply(State& state) const {
  const std::optional<Token> token = find_token(state, id);
  if (!token) {
    throw Error(ErrorCode::not_found, "no token has that id");
  }
  if (token->is_from_sign_in) {
    erase_sign_in_token(state, *token);
  } else {
    state.erase(kTokens.make_key(id));
  }
  return {};
}

}  // namespace weir::replication
