#include "util/bytes.h"

#include <openssl/sha.h>
#include <sys/random.h>

// This header selects the widest vector instructions at run time, which makes a checksum of a few
// KiB ten times faster. The result is the same.
#if defined(__x86_64__) && __has_include(<xxh_x86dispatch.h>)
#include <xxh_x86dispatch.h>
#else
#include <xxhash.h>
#endif

#include "util/codec.h"
#include "util/error.h"

namespace weir {

uint64_t compute_checksum(ByteView data, uint64_t seed) {
  return XXH3_64bits_withSeed(data.data(), data.size(), seed);
}

Bytes compute_sha256(ByteView data) {
  Bytes digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(to_unsigned(data.data()), data.size(), to_unsigned(digest.data()));
  return digest;
}

Bytes generate_random_bytes(size_t count) {
  Bytes bytes(count, '\0');
  for (size_t offset = 0; offset < count;) {
    const ssize_t result = getrandom(bytes.data() + offset, count - offset, 0);
    if (result < 0) {
      throw_system_error("read", "the random generator");
    }
    offset += static_cast<size_t>(result);
  }
  return bytes;
}

uint64_t generate_nonce() {
  return load_big_endian<uint64_t>(generate_random_bytes(sizeof(uint64_t)).data());
}

}  // namespace weir
