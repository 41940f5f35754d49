// The identities that sign in through an identity provider, and their short-lived tokens.
//
// Invariants: an account of a provider has at most one identity, which never changes when the
// account is renamed; an identity has at most one account; a disabled identity has no token.

#pragma once

#include "replication/model/tokens.h"
#include "replication/model/users.pb.h"
#include "replication/state/command.h"

namespace weir::replication {

inline constexpr FormatLevel kUserFormatLevel = 6;

// A group with the member "oidc:NAME" includes every user whose provider lists the group NAME.
inline constexpr std::string_view kProviderGroupPrefix = "oidc:";

// Past these counts, a sign-in replaces the identity's token that expires first. The limits are
// part of SignIn::apply(), so a change needs a format level.
inline constexpr uint64_t kMaxUserTokenCount = 256;
inline constexpr uint64_t kMaxWorkloadTokenCount = 100'000;

std::optional<proto::User> find_user(const State& state, std::string_view identity);
// In bytewise order of the identities.
std::vector<proto::User> list_users(const State& state);

// Throws permission_denied.
void check_user_enabled(const State& state, std::string_view identity);

std::optional<Token> find_sign_in_token(const State& state, std::string_view id);
std::vector<Token> list_sign_in_tokens(const State& state);
// The token that expires first is first.
std::vector<std::string> list_sign_in_token_ids(
    const State& state, std::string_view identity,
    size_t max_count = std::numeric_limits<size_t>::max());
// For commands.
void erase_sign_in_token(State& state, const Token& token);
// For commands: adds `user` without its sign-in tokens. Throws conflict if its identity or account
// has a record, or if it is disabled and its identity has a token.
void restore_user(State& state, proto::User user);

// Stores a sign-in token, and returns its identity. Throws invalid_input for a malformed identity,
// and permission_denied if the identity is disabled, is in no group, or belongs to another account.
struct SignIn {
  static constexpr std::string_view kName = "sign_in";
  static constexpr FormatLevel kFormatLevel = kUserFormatLevel;

  proto::SignInRecord record;

  std::string apply(State& state) const;
  static auto get_fields(auto& self) { return std::tie(self.record); }
};

// Returns the number of tokens that it has revoked.
//   DISABLE  revokes every token of the identity, and refuses new ones.
//   ENABLE   accepts the tokens that the provider issues from `unix_time` on.
//   UNLINK   revokes the sign-in tokens, and lets the next account of that name take the identity.
// The last two throw not_found for an identity without a record.
struct ChangeUser {
  static constexpr std::string_view kName = "change_user";
  static constexpr FormatLevel kFormatLevel = kUserFormatLevel;

  proto::UserChange change;

  uint64_t apply(State& state) const;
  static auto get_fields(auto& self) { return std::tie(self.change); }
};

// Erases tokens of either kind, which the submitter has found expired. Unknown ids are ignored.
struct PurgeTokens {
  static constexpr std::string_view kName = "purge_tokens";
  static constexpr FormatLevel kFormatLevel = kUserFormatLevel;

  proto::TokenIdList tokens;

  Empty apply(State& state) const;
  static auto get_fields(auto& self) { return std::tie(self.tokens); }
};

}  // namespace weir::replication
