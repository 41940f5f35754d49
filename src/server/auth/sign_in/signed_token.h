// JSON Web Tokens and their keys. libcjose parses and verifies them, and no other file includes it.

#pragma once

#include <memory>
#include <nlohmann/json.hpp>
#include <vector>

#include "util/bytes.h"

namespace weir::server {

// A token whose signature has not been verified.
class SignedToken {
 public:
  static constexpr size_t kMaxBytes = 64 * kKibibyte;

  // Throws unauthenticated unless `text` is a JSON object, signed with RS256, RS384, RS512, ES256,
  // ES384 or ES512, in the compact form.
  explicit SignedToken(std::string text);

  const std::string& get_text() const { return text_; }
  // Empty if the header names no key.
  const std::string& get_key_id() const { return key_id_; }
  const nlohmann::json& get_unverified_claims() const { return claims_; }

 private:
  std::string text_;
  std::string key_id_;
  nlohmann::json claims_;
};

// The public keys of one issuer. Thread-safe.
class SigningKeySet {
 public:
  SigningKeySet() = default;
  // Parses a JSON Web Key Set. It skips the keys that are for encryption, of an unsupported type,
  // or too short. Throws invalid_input if no key remains.
  explicit SigningKeySet(std::string_view document);

  // Whether one of the keys has signed `token`.
  bool verify_signature(const SignedToken& token) const;

 private:
  struct PublicKey;

  std::vector<std::shared_ptr<const PublicKey>> keys_;
};

}  // namespace weir::server
