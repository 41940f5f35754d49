#pragma once

#include "net/address.h"
#include "net/client/byte_stream.h"

namespace weir::net {

// Asks the SOCKS5 proxy at the other end of `stream` to connect to `server` (RFC 1928 and 1929).
// The proxy resolves a host name.
void open_socks_tunnel(ByteStream& stream, const Url& proxy, const Address& server, Waiter& waiter);

}  // namespace weir::net
