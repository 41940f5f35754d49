#pragma once

#include "client/fetch/blob_fetch.h"
#include "util/request_batcher.h"

namespace weir::client {

// A batch stores its objects, and has a response for each one that the remote lacks.
using MissBatcher = RequestBatcher<RequestedBlob, MissingObject>;

}  // namespace weir::client
