#pragma once

#include <openssl/sha.h>

#include "git/object.h"
#include "util/stream.h"

namespace weir::git {

// Incremental SHA-1 or SHA-256. It allocates nothing, and a copy continues from the same state.
class Hasher final : public Sink {
 public:
  explicit Hasher(HashAlgorithm algorithm);
  // Starts an object id: write exactly `size` bytes of content, then call finish().
  Hasher(HashAlgorithm algorithm, ObjectType type, uint64_t size);

  void write(ByteView data) override;
  // Returns the hash of the bytes written so far.
  ObjectId finish() const;

 private:
  union Context {
    SHA_CTX sha1;
    SHA256_CTX sha256;
  };

  HashAlgorithm algorithm_;
  Context context_;
};

// Returns the plain hash of `data`, as in the trailer of a pack or an index.
ObjectId hash_bytes(HashAlgorithm algorithm, ByteView data);

ObjectId hash_object(HashAlgorithm algorithm, ObjectType type, ByteView content);

}  // namespace weir::git
