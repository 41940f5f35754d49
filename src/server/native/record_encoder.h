#pragma once

#include "storage/object_reader.h"

namespace weir::server {

// Returns the record (wire/records.h) that answers a request for `id`: the object, the size of a
// large blob, or the reason why it is absent. A blob becomes a delta against `base_id` if that is a
// present blob and the delta is smaller. `base_id` may be zero. `*is_base_useless` becomes true
// if both blobs were read and gave no such delta.
Bytes encode_record(const storage::ObjectReader& reader, const git::ObjectId& id,
                    const git::ObjectId& base_id, bool* is_base_useless = nullptr);

}  // namespace weir::server
