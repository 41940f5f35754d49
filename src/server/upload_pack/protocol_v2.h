// Git's protocol version 2: the commands ls-refs, fetch and object-info.

#pragma once

#include "server/upload_pack/exchange.h"

namespace weir::server::upload_pack {

// Lists the capabilities. It names no ref, so it needs no quorum.
void advertise_v2(Exchange& exchange);

// Reads one command and answers it.
void serve_v2(Exchange& exchange, git::PacketReader& input);

}  // namespace weir::server::upload_pack
