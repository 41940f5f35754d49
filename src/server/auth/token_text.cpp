#include "server/auth/token_text.h"

#include <openssl/crypto.h>

#include "platform/random.h"
#include "util/text.h"
#include "wire/token.h"

namespace weir::server {
namespace {

constexpr size_t kIdBytes = 8;
// With this much entropy a fast hash is enough: the secret cannot be guessed from its hash.
constexpr size_t kSecretBytes = 24;

}  // namespace

std::string generate_token_text(replication::Token& token) {
  token.id = encode_hex(generate_random_bytes(kIdBytes));
  std::string text = fmt::format("{}{}_{}", wire::kTokenPrefix, token.id,
                                 encode_hex(generate_random_bytes(kSecretBytes)));
  token.secret_hash = compute_sha256(text);
  return text;
}

std::optional<replication::Token> find_token_by_text(const replication::State& state,
                                                     std::string_view text) {
  if (!text.starts_with(wire::kTokenPrefix)) {
    return std::nullopt;
  }
  std::optional<replication::Token> token =
      replication::find_token(state, text.substr(wire::kTokenPrefix.size(), 2 * kIdBytes));
  const Bytes hash = compute_sha256(text);
  if (!token || token->secret_hash.size() != hash.size() ||
      CRYPTO_memcmp(token->secret_hash.data(), hash.data(), hash.size()) != 0) {
    return std::nullopt;
  }
  return token;
}

}  // namespace weir::server
