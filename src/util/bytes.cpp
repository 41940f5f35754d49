#include "util/bytes.h"

#include <openssl/sha.h>

// This header selects the widest vector instructions at run time, which makes a checksum of a few
// KiB ten times faster. The result is the same.
#if defined(__x86_64__) && __has_include(<xxh_x86dispatch.h>)
#include <xxh_x86dispatch.h>
#else
#include <xxhash.h>
#endif

namespace weir {

uint64_t compute_checksum(ByteView data, uint64_t seed) {
  return XXH3_64bits_withSeed(data.data(), data.size(), seed);
}

Bytes compute_sha256(ByteView data) {
  Bytes digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(to_unsigned(data.data()), data.size(), to_unsigned(digest.data()));
  return digest;
}

}  // namespace weir
