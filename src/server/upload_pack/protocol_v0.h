// Git's original protocol in its stateless form, as libgit2, dulwich and older Git speak it.

#pragma once

#include "server/upload_pack/exchange.h"

namespace weir::server::upload_pack {

// Lists every ref, and the capabilities.
void advertise_v0(Exchange& exchange);

// Answers one round of negotiation, with the pack if it is the last. A request with no want, such
// as the probe that Git sends before a large body, gets an empty response.
void serve_v0(Exchange& exchange, git::PacketReader& input);

}  // namespace weir::server::upload_pack
