// Short deltas that are compressed together. A delta of 200 bytes does not compress by itself
// (journal/delta-groups.md).

#pragma once

#include "wire/records.h"

namespace weir::wire {

struct GroupedDelta {
  git::ObjectId id;
  ByteView delta;
  git::ObjectId base_id;

  bool operator==(const GroupedDelta&) const = default;
};

// Returns `records`, which has no header, with its short deltas in records of kind delta_group.
// Each of those follows the other records that were between its deltas. Throws corruption or
// invalid_input for a malformed record.
Bytes group_deltas(git::HashAlgorithm algorithm, ByteView records);

// The result points into `buffer`. Throws corruption.
std::vector<GroupedDelta> decode_delta_group(const Record& group, Bytes& buffer);

}  // namespace weir::wire
