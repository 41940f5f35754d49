#pragma once

namespace weir {

// While it exists, the calling thread asks the kernel for long time slices. The thread keeps its
// share of the CPU, but a thread with the default slice that wakes on its core runs at once instead
// of after that slice. Threads that it starts meanwhile inherit this. It needs no privilege, and has
// no effect before Linux 6.12. Destroy it on the thread that constructed it.
class LongTimeSlice {
 public:
  LongTimeSlice();
  LongTimeSlice(LongTimeSlice&&) = delete;
  ~LongTimeSlice();
};

}  // namespace weir
