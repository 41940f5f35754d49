// Every checkout flushes its files, so there is no marker.

#include "client/store/flush_marker.h"

#include "util/error.h"

namespace weir::client {
namespace {

[[noreturn]] void refuse_deferred_flush() {
  throw Error(ErrorCode::invalid_input, "--no-flush is not available on Windows");
}

}  // namespace

bool are_files_proven(const GitDirectory&) {
  return true;
}

void check_files_proven(const GitDirectory&) {}

// NOLINTNEXTLINE(performance-unnecessary-value-param): the constructor for Linux stores it.
FlushMarker::FlushMarker(const GitDirectory&, Options options) {
  if (options.skips_flush) {
    refuse_deferred_flush();
  }
}

FlushMarker::~FlushMarker() = default;

void FlushMarker::finish() {}

void run_file_flusher(uint64_t) {
  refuse_deferred_flush();
}

}  // namespace weir::client
