#pragma once

#include "client/store/object_store.h"

namespace weir::client {

// Replaces the promisor pack that holds `id` by a copy without the objects that do not match their
// ids, so that those are fetched again. Returns the number of dropped objects. It is zero, and
// nothing changes, if the pack is intact, holds local objects or belongs to an alternate.
size_t drop_damaged_objects(const ObjectStore& store, const git::ObjectId& id);

}  // namespace weir::client
