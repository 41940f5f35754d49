#pragma once

#include <string>
#include <vector>

#include "net/tls_context.h"
#include "platform/file.h"
#include "util/clock.h"

namespace weir::bench::floor {

struct FloorSyncOptions {
  // The "HOST:PORT" that serves the stream named `base`.
  std::string server_address;
  std::string base;
  // The "HOST:PORT" of a server or another agent, for each stripe.
  std::vector<std::string> parent_addresses;
  // If set, the streams are read from its files, and neither address is contacted.
  Path stream_directory;
  // `child_count` agents connect to `listener` for the stripe with this index.
  size_t relayed_stripe = 0;
  size_t child_count = 0;
  int listener = -1;
  // The pause between flushes while files are being written. 0 flushes only at the end.
  uint32_t flush_interval_ms = 50;
};

// Updates the current directory. It prints a line of JSON once all files are on disk, and returns
// when the children have their stripe too. A failure in any thread ends the process.
void run_floor_sync(SSL_CTX* context, const FloorSyncOptions& options);

}  // namespace weir::bench::floor
