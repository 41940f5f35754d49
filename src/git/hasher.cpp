// OpenSSL 3 deprecates its direct digest functions in favour of EVP. They are used here because
// they need no heap context and are faster on small objects: see journal/object-codecs.md.
#define OPENSSL_SUPPRESS_DEPRECATED

#include "git/hasher.h"

namespace weir::git {

Hasher::Hasher(HashAlgorithm algorithm) : algorithm_(algorithm) {
  if (algorithm_ == HashAlgorithm::sha1) {
    SHA1_Init(&context_.sha1);
  } else {
    SHA256_Init(&context_.sha256);
  }
}

Hasher::Hasher(HashAlgorithm algorithm, ObjectType type, uint64_t size) : Hasher(algorithm) {
  const fmt::format_int digits(size);
  write(to_string(type));
  write(" ");
  write(ByteView(digits.c_str(), digits.size() + 1));
}

void Hasher::write(ByteView data) {
  if (algorithm_ == HashAlgorithm::sha1) {
    SHA1_Update(&context_.sha1, data.data(), data.size());
  } else {
    SHA256_Update(&context_.sha256, data.data(), data.size());
  }
}

ObjectId Hasher::finish() const {
  Context context = context_;
  std::array<char, kMaxHashSize> digest{};
  if (algorithm_ == HashAlgorithm::sha1) {
    SHA1_Final(to_unsigned(digest.data()), &context.sha1);
  } else {
    SHA256_Final(to_unsigned(digest.data()), &context.sha256);
  }
  return {algorithm_, digest.data()};
}

ObjectId hash_bytes(HashAlgorithm algorithm, ByteView data) {
  Hasher hasher(algorithm);
  hasher.write(data);
  return hasher.finish();
}

ObjectId hash_object(HashAlgorithm algorithm, ObjectType type, ByteView content) {
  Hasher hasher(algorithm, type, content.size());
  hasher.write(content);
  return hasher.finish();
}

}  // namespace weir::git
