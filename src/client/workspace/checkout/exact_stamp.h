// The stamp of the last checkout that left every file with exactly the bytes of a fresh clone.
//
// Stat data in the index proves only that `git add` would store the file as its blob. The file may
// have other line endings, or have been written under other attributes or at another path. It has
// none of these faults if it matches a record that the stamped index had too, and the attributes
// are the same.
//
// Stat data proves nothing across a power loss: the disk can have the bytes of an overwrite, and
// the size and times from before it. Nothing tells a power loss from a shutdown, so a forced
// checkout trusts stat data only under a stamp of this boot.
//
// The stamp is `weir-exact` in the Git directory. It has a checksum of the boot id, one of the
// attributes, and one of those and each run of records that share a directory. It is a cache: an
// older, damaged or absent one only costs comparisons.

#pragma once

#include "client/workspace/files/working_directory.h"

namespace weir::client {

struct StampCoverage {
  std::vector<bool> is_covered;       // For each record.
  bool has_other_attributes = false;  // There is a stamp, and the attributes have changed since.
};

// False if there is no stamp, or if the boot id is unknown.
bool has_stamp_of_this_boot(const GitDirectory& directory);

StampCoverage read_exact_stamp(const GitDirectory& directory, const WorkingDirectory& tree,
                               const EncodedIndex& index);

// Replaces the stamp by one for `index`. It ignores errors.
void write_exact_stamp(const GitDirectory& directory, const WorkingDirectory& tree,
                       const EncodedIndex& index);

}  // namespace weir::client
