#pragma once

#include "net/address.h"
#include "net/client/byte_stream.h"

namespace weir::net {

// Resolves `address` and connects to the first of its IP addresses that accepts.
std::unique_ptr<ByteStream> connect_tcp(const Address& address, Waiter& waiter);

}  // namespace weir::net
