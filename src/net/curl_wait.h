#pragma once

#include <curl/curl.h>

#include "util/clock.h"

namespace weir::net {

// Returns when a transfer of `multi` can proceed, after curl_multi_wakeup(), after `timeout`, or
// earlier for no reason.
void wait_for_transfers(CURLM* multi, Milliseconds timeout);

}  // namespace weir::net
