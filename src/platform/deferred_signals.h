#pragma once

namespace weir {

// While it exists, the first request to stop (on Linux SIGINT, SIGTERM or SIGHUP) is held back, and
// the destructor delivers it. So Ctrl-C or a cancelled job leaves a whole working tree and no lock.
// A second signal of the same kind takes effect at once. At most one object exists at a time.
class DeferredSignals {
 public:
  DeferredSignals();
  DeferredSignals(DeferredSignals&&) = delete;
  ~DeferredSignals();
};

}  // namespace weir
