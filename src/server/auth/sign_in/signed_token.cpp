#include "server/auth/sign_in/signed_token.h"

#include <cjose/cjose.h>
#include <fmt/ranges.h>
#include <openssl/err.h>

#include <algorithm>
#include <array>

#include "util/error.h"
#include "util/json_parser.h"
#include "util/text.h"

namespace weir::server {
namespace {

// With a symmetric algorithm, anybody could sign with the bytes of a public key.
constexpr std::array<std::string_view, 6> kAlgorithms = {"RS256", "RS384", "RS512",
                                                         "ES256", "ES384", "ES512"};
constexpr size_t kMinRsaKeyBits = 2048;

using SignaturePointer = std::unique_ptr<cjose_jws_t, decltype(&cjose_jws_release)>;
using KeyPointer = std::unique_ptr<cjose_jwk_t, decltype(&cjose_jwk_release)>;

SignaturePointer import_signature(std::string_view text) {
  cjose_err error{};
  SignaturePointer signature(nullptr, cjose_jws_release);
  // RFC 7515 allows no padding, and a misplaced '=' fails an assertion in cjose's base64 decoder.
  if (text.find('=') == std::string_view::npos) {
    signature.reset(cjose_jws_import(text.data(), text.size(), &error));
  }
  if (!signature) {
    throw Error(ErrorCode::unauthenticated, "the provider's token is not a signed JSON Web Token");
  }
  return signature;
}

std::string get_header_string(cjose_jws_t& signature, const char* name) {
  cjose_err error{};
  const char* value = cjose_header_get(cjose_jws_get_protected(&signature), name, &error);
  return value != nullptr ? value : "";
}

bool has_header_field(cjose_jws_t& signature, const char* name) {
  cjose_err error{};
  char* value = cjose_header_get_raw(cjose_jws_get_protected(&signature), name, &error);
  const bool is_present = value != nullptr;
  cjose_get_dealloc()(value);
  return is_present;
}

// Returns the public members of `description` as JSON. Each value ends before its first '=',
// because misplaced padding fails an assertion in cjose's base64 decoder.
std::string format_public_key(const nlohmann::json& description) {
  nlohmann::json public_key;
  for (const char* name : {"kty", "crv", "x", "y", "n", "e"}) {
    if (const std::string value = get_json_string(description, name); !value.empty()) {
      public_key[name] = value.substr(0, value.find('='));
    }
  }
  return public_key.dump();
}

// Returns null for a key that must not verify a signature.
KeyPointer import_key(const nlohmann::json& description) {
  const std::string type = get_json_string(description, "kty");
  const std::string use = get_json_string(description, "use");
  KeyPointer key(nullptr, cjose_jwk_release);
  cjose_err error{};
  if ((type == "RSA" || type == "EC") && (use.empty() || use == "sig")) {
    const std::string text = format_public_key(description);
    key.reset(cjose_jwk_import(text.data(), text.size(), &error));
  }
  if (key && type == "RSA" && cjose_jwk_get_keysize(key.get(), &error) < kMinRsaKeyBits) {
    key.reset();
  }
  return key;
}

}  // namespace

SignedToken::SignedToken(std::string text) : text_(std::move(text)) {
  if (text_.size() > kMaxBytes) {
    throw Error(ErrorCode::limit_exceeded, "the provider's token is larger than {}",
                format_byte_count(kMaxBytes));
  }
  const SignaturePointer signature = import_signature(text_);
  if (const std::string algorithm = get_header_string(*signature, CJOSE_HDR_ALG);
      std::ranges::count(kAlgorithms, algorithm) == 0) {
    throw Error(ErrorCode::unauthenticated,
                "the provider's token has the signature algorithm {}; expected one of {}",
                quote_text(algorithm), fmt::join(kAlgorithms, ", "));
  }
  if (has_header_field(*signature, "crit")) {
    throw Error(ErrorCode::unauthenticated, "the provider's token needs an extension ('crit')");
  }
  key_id_ = get_header_string(*signature, CJOSE_HDR_KID);
  uint8_t* payload = nullptr;
  size_t payload_size = 0;
  cjose_err error{};
  if (cjose_jws_get_plaintext(signature.get(), &payload, &payload_size, &error)) {
    claims_ = parse_json({reinterpret_cast<const char*>(payload), payload_size});
  }
  if (!claims_.is_object()) {
    throw Error(ErrorCode::unauthenticated, "the provider's token holds no JSON object");
  }
}

struct SigningKeySet::PublicKey {
  std::string id;
  KeyPointer handle;
};

SigningKeySet::SigningKeySet(std::string_view document) {
  const nlohmann::json key_set = parse_json(document);
  if (const auto descriptions = key_set.find("keys"); descriptions != key_set.end()) {
    for (const nlohmann::json& description : *descriptions) {
      if (KeyPointer key = import_key(description)) {
        keys_.emplace_back(new PublicKey{get_json_string(description, "kid"), std::move(key)});
      }
    }
  }
  ERR_clear_error();
  if (keys_.empty()) {
    throw Error(ErrorCode::invalid_input,
                "the key set has no EC signing key, and no RSA signing key of {} bits or more",
                kMinRsaKeyBits);
  }
}

bool SigningKeySet::verify_signature(const SignedToken& token) const {
  const bool is_verified = std::ranges::any_of(keys_, [&](const auto& key) {
    cjose_err error{};
    return (token.get_key_id().empty() || token.get_key_id() == key->id) &&
           cjose_jws_verify(import_signature(token.get_text()).get(), key->handle.get(), &error);
  });
  // A failure stays in this thread's queue, where the next TLS call would take it for its own.
  ERR_clear_error();
  return is_verified;
}

}  // namespace weir::server
