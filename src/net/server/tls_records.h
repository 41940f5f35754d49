#pragma once

#include <openssl/ssl.h>

#include <initializer_list>

#include "util/bytes.h"

namespace weir::net {

// Returns the records of the concatenation of `parts`, which the caller must send before it uses
// `tls` again. OpenSSL would make a system call for each record of 16 KiB, and so a packet too.
// `tls` must have completed its handshake. Throws unavailable if the connection has failed.
Bytes encrypt_tls_records(SSL* tls, std::initializer_list<ByteView> parts);

}  // namespace weir::net
