#include "replication/model/users.h"

#include "replication/model/groups.h"
#include "util/text.h"

namespace weir::replication {
namespace {

constexpr Table<proto::User> kUsers{TableId::users};
constexpr Table<std::string> kIdentitiesByAccount{TableId::identities_by_account};
constexpr Table<Token> kSignInTokens{TableId::sign_in_tokens};
constexpr Table<std::string> kTokenIdsByIdentity{TableId::sign_in_token_ids};

Key<std::string> make_account_key(const std::string& issuer, const std::string& subject) {
  return kIdentitiesByAccount.make_key(serialize(issuer), subject);
}

Key<std::string> make_token_id_key(const Token& token) {
  return kTokenIdsByIdentity.make_key(serialize(token.identity), token.expiry_unix_time, token.id);
}

proto::User get_user_or_default(const State& state, const std::string& identity) {
  proto::User user = find_user(state, identity).value_or(proto::User());
  user.set_identity(identity);
  return user;
}

void put_user(State& state, const proto::User& user) {
  state.put(kUsers.make_key(user.identity()), user);
}

// Returns the user of the account in `record`. The first sign-in links the two.
proto::User link_account(State& state, const proto::SignInRecord& record) {
  const Key<std::string> account_key = make_account_key(record.issuer(), record.subject());
  if (const auto identity = record.is_workload() ? std::nullopt : state.find(account_key)) {
    return get_user_or_default(state, *identity);
  }
  const std::string& identity = record.proposed_identity();
  check_identity(identity);
  if (identity.starts_with('@') || identity.starts_with(kProviderGroupPrefix)) {
    throw Error(ErrorCode::invalid_input, "the identity {} starts with '@' or '{}', like a group",
                quote_text(identity), kProviderGroupPrefix);
  }
  proto::User user = get_user_or_default(state, identity);
  if (!user.subject().empty() || (user.is_workload() && !record.is_workload())) {
    throw Error(ErrorCode::permission_denied,
                "the identity {} belongs to another account; an administrator can release it with "
                "'weir admin user unlink'",
                quote_text(identity));
  }
  user.set_is_workload(record.is_workload());
  if (!record.is_workload()) {
    user.set_issuer(record.issuer());
    user.set_subject(record.subject());
    state.put(account_key, identity);
  }
  return user;
}

uint64_t revoke_tokens(State& state, const std::vector<std::string>& ids) {
  for (const std::string& id : ids) {
    RevokeToken{id}.apply(state);
  }
  return ids.size();
}

}  // namespace

std::optional<proto::User> find_user(const State& state, std::string_view identity) {
  return state.find(kUsers.make_key(identity));
}

std::vector<proto::User> list_users(const State& state) {
  return state.list(kUsers.make_key());
}

void check_user_enabled(const State& state, std::string_view identity) {
  if (const auto user = find_user(state, identity); user && user->is_disabled()) {
    throw Error(ErrorCode::permission_denied, "user {} is disabled in this cluster",
                quote_text(identity));
  }
}

std::optional<Token> find_sign_in_token(const State& state, std::string_view id) {
  std::optional<Token> token = state.find(kSignInTokens.make_key(id));
  if (token) {
    token->is_from_sign_in = true;
  }
  return token;
}

std::vector<Token> list_sign_in_tokens(const State& state) {
  std::vector<Token> tokens = state.list(kSignInTokens.make_key());
  for (Token& token : tokens) {
    token.is_from_sign_in = true;
  }
  return tokens;
}

std::vector<std::string> list_sign_in_token_ids(const State& state, std::string_view identity,
                                                size_t max_count) {
  std::vector<std::string> ids;
  state.scan(kTokenIdsByIdentity.make_key(serialize(std::string(identity))),
             [&](ByteView /*key*/, std::string id) {
               ids.push_back(std::move(id));
               return ids.size() < max_count;
             });
  return ids;
}

void erase_sign_in_token(State& state, const Token& token) {
  state.erase(kSignInTokens.make_key(token.id));
  state.erase(make_token_id_key(token));
  proto::User user = get_user_or_default(state, token.identity);
  user.set_token_count(user.token_count() - 1);
  // Rules would otherwise go on applying these groups to the identity's other tokens.
  if (user.token_count() == 0) {
    user.clear_provider_groups();
  }
  put_user(state, user);
}

void restore_user(State& state, proto::User user) {
  check_identity(user.identity());
  const Key<std::string> account_key = make_account_key(user.issuer(), user.subject());
  const bool has_account = !user.subject().empty();
  if (find_user(state, user.identity()) || (has_account && state.find(account_key)) ||
      (user.is_disabled() && !list_token_ids(state, user.identity()).empty())) {
    throw Error(ErrorCode::conflict, "user {} is in use", quote_text(user.identity()));
  }
  user.clear_token_count();
  user.clear_provider_groups();
  put_user(state, user);
  if (has_account) {
    state.put(account_key, user.identity());
  }
}

std::string SignIn::apply(State& state) const {
  proto::User user = link_account(state, record);
  const std::string identity = user.identity();
  check_user_enabled(state, identity);
  if (record.issue_unix_time() < user.min_issue_unix_time()) {
    throw Error(ErrorCode::permission_denied,
                "the provider's token was issued before user {} was enabled", quote_text(identity));
  }
  if (find_token(state, record.token_id())) {
    throw Error(ErrorCode::conflict, "token {} already exists", quote_text(record.token_id()));
  }
  // An older token of the provider must not restore groups that a newer one has removed.
  if (record.issue_unix_time() >= user.last_issue_unix_time() || user.token_count() == 0) {
    *user.mutable_provider_groups() = record.provider_groups();
    user.set_last_issue_unix_time(record.issue_unix_time());
  }
  user.set_token_count(user.token_count() + 1);
  put_user(state, user);
  if (user.token_count() > (user.is_workload() ? kMaxWorkloadTokenCount : kMaxUserTokenCount)) {
    revoke_tokens(state, list_sign_in_token_ids(state, identity, 1));
  }
  // Any account of the provider could otherwise take an identity, and read /metrics.
  if (list_effective_groups(state, identity).empty()) {
    throw Error(ErrorCode::permission_denied,
                "{} is in no group of this cluster; an administrator must add the identity, or one "
                "of its provider's groups, to a group",
                quote_text(identity));
  }
  const Token token{.id = record.token_id(),
                    .secret_hash = record.secret_hash(),
                    .identity = identity,
                    .expiry_unix_time = record.expiry_unix_time()};
  state.put(kSignInTokens.make_key(token.id), token);
  state.put(make_token_id_key(token), token.id);
  return identity;
}

uint64_t ChangeUser::apply(State& state) const {
  const std::string& identity = change.identity();
  check_identity(identity);
  if (change.action() != proto::UserChange::DISABLE && !find_user(state, identity)) {
    throw Error(ErrorCode::not_found, "user {} has never signed in or been disabled",
                quote_text(identity));
  }
  uint64_t revoked_count = 0;
  if (change.action() == proto::UserChange::DISABLE) {
    revoked_count = revoke_tokens(state, list_token_ids(state, identity));
  } else if (change.action() == proto::UserChange::UNLINK) {
    revoked_count = revoke_tokens(state, list_sign_in_token_ids(state, identity));
  }
  proto::User user = get_user_or_default(state, identity);
  if (change.action() == proto::UserChange::DISABLE) {
    user.set_is_disabled(true);
  } else if (change.action() == proto::UserChange::UNLINK) {
    state.erase(make_account_key(user.issuer(), user.subject()));
    user.clear_issuer();
    user.clear_subject();
    user.clear_is_workload();
  } else if (user.is_disabled()) {
    user.set_is_disabled(false);
    user.set_min_issue_unix_time(change.unix_time());
  }
  put_user(state, user);
  return revoked_count;
}

Empty PurgeTokens::apply(State& state) const {
  for (const std::string& id : tokens.ids()) {
    if (find_token(state, id)) {
      RevokeToken{id}.apply(state);
    }
  }
  return {};
}

}  // namespace weir::replication
