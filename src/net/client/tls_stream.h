#pragma once

#include "net/client/byte_stream.h"
#include "net/tls_context.h"

namespace weir::net {

// Runs a TLS handshake over `transport`, which may itself be TLS to a proxy. The server's
// certificate must name `host`.
std::unique_ptr<ByteStream> connect_tls(std::unique_ptr<ByteStream> transport, SSL_CTX* context,
                                        const std::string& host, Waiter& waiter);

}  // namespace weir::net
