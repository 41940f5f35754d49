#pragma once

#include "util/clock.h"

namespace weir::server {

// How long a node that does not answer is assumed to have readers, and a plan to be in use.
Milliseconds get_reader_grace_period(Milliseconds retention);

}  // namespace weir::server
