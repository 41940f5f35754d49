// The third step of ingest: the new objects are written to segments, in storage order.

#pragma once

#include "storage/ingest/pack_verifier.h"

namespace weir::storage {

// Returns the number of bytes of the entries that it has written.
uint64_t write_objects(const ReceivedPack& received, const VerifiedPack& verified,
                       SegmentWriter& writer);

}  // namespace weir::storage
