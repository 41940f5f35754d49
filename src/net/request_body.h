#pragma once

#include "util/clock.h"
#include "util/stream.h"

namespace weir::net {

// The body of a request on the server, with chunked and gzip encodings removed. read() throws
// unavailable after a cut connection, and overloaded after try_evict().
class RequestBody : public Source {
 public:
  // Optional. Called after each read with the number of bytes read so far. It may wait or throw.
  std::function<void(uint64_t total_bytes)> on_read;
  // The handler sets this while it keeps what it reads in memory, and does not stream it.
  bool is_kept_in_memory = false;

  // Keeps up to `max_bytes` of what is read from now on, for rewind().
  virtual void start_recording(size_t /*max_bytes*/) {}
  // Whether all that has been read since start_recording() is kept.
  virtual bool can_rewind() const { return false; }
  // Makes read() repeat the kept bytes, and ends the recording. Requires can_rewind().
  virtual void rewind() {}

  // The methods below are thread-safe.

  // Whether the server has the whole body, so that the request cannot stall.
  virtual bool is_received() const = 0;
  // How long the reader has been waiting for the client. A client that sends very slowly
  // accumulates time too. Zero while nothing waits.
  virtual Clock::duration get_stall_time() const = 0;
  // Makes the waiting read, and all later ones, fail. Returns false if no read is waiting.
  virtual bool try_evict() = 0;
};

}  // namespace weir::net
