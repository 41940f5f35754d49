#pragma once

#include "server/node/services.h"

namespace weir::server {

// Adds the routes that list, add and remove members. A change of voters answers only when the new
// set of voters holds the data, so that the next change, or the loss of a minority, loses nothing.
// If the caller disconnects, a change that has been submitted completes by itself.
void register_member_routes(Router& router, Services& services);

}  // namespace weir::server
