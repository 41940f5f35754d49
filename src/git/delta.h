// Git's delta format: two sizes, then instructions that copy from the base or insert literals.

#pragma once

#include <optional>

#include "util/bytes.h"

namespace weir::git {

// The largest object that is built from a delta or used as a base, since both must be in memory.
// By default Git makes no deltas of files above 512 MiB.
inline constexpr uint64_t kMaxDeltaObjectBytes = kGibibyte;

struct DeltaSizes {
  uint64_t base_size = 0;
  uint64_t result_size = 0;
};

// Needs only the first kMaxDeltaHeaderBytes of `delta`. Throws invalid_input.
inline constexpr size_t kMaxDeltaHeaderBytes = 20;
DeltaSizes parse_delta_sizes(ByteView delta);

// Throws invalid_input if `delta` is malformed or does not fit `base`, and limit_exceeded if the
// result is larger than kMaxDeltaObjectBytes.
Bytes apply_delta(ByteView base, ByteView delta);
// Replaces the content of `result`, whose capacity a caller can reuse.
void apply_delta(ByteView base, ByteView delta, Bytes& result);

// Returns one delta with the effect of `first` and then `second`. Throws as apply_delta() does.
Bytes compose_deltas(ByteView first, ByteView second);

// Returns a delta that turns `base` into `target`, or nullopt if it finds none of at most
// `max_delta_size` bytes or an input is larger than kMaxDeltaObjectBytes. A tight limit makes
// unrelated inputs fail sooner. The result depends on the arguments only. Thread-safe.
std::optional<Bytes> encode_delta(ByteView base, ByteView target, size_t max_delta_size);

}  // namespace weir::git
