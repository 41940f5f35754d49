#include "net/server/tls_records.h"

#include <absl/cleanup/cleanup.h>
#include <openssl/err.h>

#include "net/tls_context.h"
#include "util/error.h"

namespace weir::net {
namespace {

constexpr size_t kMaxRecordBytes = 16 * kKibibyte;
constexpr size_t kRecordOverheadBytes = 32;  // Of the header and the tag.

int append_to_bytes(BIO* bio, const char* data, int size) {
  try {
    static_cast<Bytes*>(BIO_get_data(bio))->append(data, size);
    return size;
  } catch (const std::bad_alloc&) {
    return -1;
  }
}

// BIO_s_mem() would zero its memory before each write.
const BIO_METHOD* get_appending_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* const result = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "bytes");
    if (result == nullptr) {
      throw std::bad_alloc();
    }
    BIO_meth_set_write(result, append_to_bytes);
    BIO_meth_set_ctrl(result, [](BIO*, int command, long, void*) -> long {
      return command == BIO_CTRL_FLUSH ? 1 : 0;
    });
    return result;
  }();
  return method;
}

}  // namespace

Bytes encrypt_tls_records(SSL* tls, std::initializer_list<ByteView> parts) {
  size_t capacity_bytes = 0;
  for (const ByteView part : parts) {
    capacity_bytes += part.size() + (part.size() / kMaxRecordBytes + 1) * kRecordOverheadBytes;
  }
  Bytes records;
  records.reserve(capacity_bytes);
  BIO* const memory_bio = BIO_new(get_appending_method());
  if (memory_bio == nullptr) {
    throw std::bad_alloc();
  }
  BIO_set_data(memory_bio, &records);
  BIO_set_init(memory_bio, 1);
  BIO* const socket_bio = SSL_get_wbio(tls);
  BIO_up_ref(socket_bio);
  SSL_set0_wbio(tls, memory_bio);
  const absl::Cleanup restore_bio = [&] { SSL_set0_wbio(tls, socket_bio); };
  ERR_clear_error();
  for (const ByteView part : parts) {
    size_t size = 0;
    if (!part.empty() && SSL_write_ex(tls, part.data(), part.size(), &size) != 1) {
      throw Error(ErrorCode::unavailable, "the TLS connection failed: {}", get_tls_error());
    }
  }
  return records;
}

}  // namespace weir::net
