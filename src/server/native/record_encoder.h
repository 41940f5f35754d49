#pragma once

#include "storage/object_reader.h"

namespace weir::server {

// Returns the record (wire/records.h) that answers a request for `id`: the object, the size of a
// large blob, or the reason why it is absent.
Bytes encode_record(const storage::ObjectReader& reader, const git::ObjectId& id);

}  // namespace weir::server
