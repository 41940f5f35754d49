#pragma once

#include <absl/functional/function_ref.h>

#include "client/store/object_store.h"

namespace weir::client {

// Runs `step`, and repeats it after each DamagedObjectError that a promisor pack has caused. Such a
// pack is a cache, and the host store may share its inode. It is replaced by a copy without the
// objects that do not match their ids, so a repeated `step` has to fetch those again. The error is
// rethrown if the pack holds local objects or belongs to an alternate.
void run_with_pack_repair(const ObjectStore& store, absl::FunctionRef<void(std::string_view)> warn,
                          absl::FunctionRef<void(bool is_repeated)> step);

}  // namespace weir::client
