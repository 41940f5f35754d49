#pragma once

#include "net/client/waiter.h"

namespace weir::net {

// The client's side of a connection. It outlives requests, so each call takes the current request's
// Waiter. A failure throws through Waiter::fail(). Not thread-safe.
class ByteStream {
 public:
  virtual ~ByteStream() = default;

  // Blocks until it can store at least one byte. Returns 0 when the other side has closed.
  virtual size_t read(MutableByteView buffer, Waiter& waiter) = 0;
  virtual void write(ByteView data, Waiter& waiter) = 0;
  // True if read() would return or throw without waiting.
  virtual bool has_input(Waiter& waiter) = 0;
};

}  // namespace weir::net
