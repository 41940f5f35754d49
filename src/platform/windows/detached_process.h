#pragma once

#include "platform/child_process.h"

namespace weir {

// Starts a process that outlives this one. It has no console, and leaves the job of this process if
// that allows it. Returns its handle. Throws io_failure.
FileDescriptor start_detached_process(const ProcessOptions& options);

}  // namespace weir
