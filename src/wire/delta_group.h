// Short deltas that are compressed together. A delta of 200 bytes does not compress by itself
// (journal/delta-groups.md).

#pragma once

#include "wire/records.h"

namespace weir::wire {

struct GroupedDelta {
  git::ObjectId id;
  ByteView delta;
  std::optional<git::ObjectId> base_id;  // Set in a group of kind delta_group_with_bases.

  bool operator==(const GroupedDelta&) const = default;
};

// Returns `records`, which has no header, with its short deltas in one record of kind delta_group.
// Throws corruption or invalid_input for a malformed record.
Bytes group_deltas(git::HashAlgorithm algorithm, ByteView records);

// The same with groups of kind delta_group_with_bases. Each follows the other records that were
// between its deltas.
Bytes group_deltas_with_bases(git::HashAlgorithm algorithm, ByteView records);

// The result points into `buffer`. Throws corruption.
std::vector<GroupedDelta> decode_delta_group(const Record& group, Bytes& buffer);

}  // namespace weir::wire
