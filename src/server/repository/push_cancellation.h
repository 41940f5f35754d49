// A workspace names its pushes that got no answer in its next request, so that none of them takes
// effect after that request.

#pragma once

#include "server/repository/repository.h"

namespace weir::server {

// Finalizes the pushes with `nonces`. One that has taken effect stays. Throws limit_exceeded for
// more than wire::kMaxCancelledPushCount.
void cancel_pushes(Repository& repository, const std::string& author,
                   std::span<const uint64_t> nonces);

}  // namespace weir::server
