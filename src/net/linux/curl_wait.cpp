#include "net/curl_wait.h"

namespace weir::net {

void wait_for_transfers(CURLM* multi, Milliseconds timeout) {
  curl_multi_poll(multi, nullptr, 0, static_cast<int>(timeout.count()), nullptr);
}

}  // namespace weir::net
