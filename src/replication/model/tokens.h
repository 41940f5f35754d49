// Access tokens. The state holds only a hash of each secret.

#pragma once

#include "replication/state/state.h"

namespace weir::replication {

inline constexpr size_t kMaxIdentityLength = 200;

// Each of read, write, maintain and admin includes the ones before it. The values are stored.
// `maintain` needs format level 2: an earlier program would take it for admin.
enum class Scope : uint8_t { read = 0, write = 1, admin = 2, maintain = 3 };

bool includes_scope(Scope granted, Scope required);
std::string_view to_string(Scope scope);
// Throws invalid_input.
Scope parse_scope(std::string_view name);

struct Grant {
  // Absent for all repositories, present and future, and for the cluster itself. Ids are never
  // reused, so a grant does not pass to a new repository that takes an old name.
  std::optional<RepositoryId> repository_id;
  Scope scope = Scope::read;

  static auto get_fields(auto& self) { return std::tie(self.repository_id, self.scope); }
};

struct Token {
  std::string id;
  Bytes secret_hash;
  std::string identity;
  uint64_t expiry_unix_time = 0;
  std::vector<Grant> grants;
  bool is_from_sign_in = false;  // Not stored: those tokens have their own table (users.h).

  static auto get_fields(auto& self) {
    return std::tie(self.id, self.secret_hash, self.identity, self.expiry_unix_time, self.grants);
  }
};

// The groups whose grants `token` has, in bytewise order. A token that lists grants has only those.
// Only a sign-in token has the groups from its user's provider, since only it expires with them.
std::vector<std::string> list_groups_of_token(const State& state, const Token& token);

// Without `repository_id`, only a grant for all repositories counts.
bool has_scope(const State& state, const Token& token, std::optional<RepositoryId> repository_id,
               Scope scope);

// Throws invalid_input if `identity` is empty, too long or has control characters.
void check_identity(std::string_view identity);

// These include the sign-in tokens.
std::optional<Token> find_token(const State& state, std::string_view id);
std::vector<std::string> list_token_ids(const State& state, std::string_view identity);
// The tokens that administrators have created.
std::vector<Token> list_tokens(const State& state);

// Throws invalid_input for a malformed identity, permission_denied for a disabled one, and conflict
// if the id is taken.
struct CreateToken {
  static constexpr std::string_view kName = "create_token";

  Token token;

  Empty apply(State& state) const;
  static auto get_fields(auto& self) { return std::tie(self.token); }
};

// Throws not_found.
struct RevokeToken {
  static constexpr std::string_view kName = "revoke_token";

  std::string id;

  Empty apply(State& state) const;
  static auto get_fields(auto& self) { return std::tie(self.id); }
};

}  // namespace weir::replication
