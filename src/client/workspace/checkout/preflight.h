// Checks that throw, before anything is changed, if a file cannot be written.

#pragma once

#include "client/transport/progress.h"
#include "client/workspace/checkout/checkout_context.h"
#include "client/workspace/checkout/file_change.h"
#include "client/workspace/files/lockable.h"

namespace weir::client {

// Marks the changes that are read-only or filtered. Throws invalid_input for an unknown encoding.
void apply_attributes(const CheckoutContext& context, const LockablePolicy& lockable,
                      std::span<FileChange> changes, Progress& progress);

// Sets the `new_size` of each change. Throws invalid_input for an invalid link target, and
// io_failure for too little disk space for the files and for `new_index`. It cannot check the blobs
// that are yet to be fetched, or the output of filter drivers.
void check_blobs(const CheckoutContext& context, std::span<FileChange> changes,
                 const EncodedIndex& new_index, bool allows_absent_blobs);

}  // namespace weir::client
