// What a workspace does with the named profiles of a commit.

#pragma once

#include "client/transport/progress.h"
#include "client/workspace/sparse/selection.h"
#include "git/object.h"

namespace weir::client {

using git::kMaxProfileBytes;
using git::kProfileDirectory;

class ProfileCatalog : public git::ProfileReader {
 public:
  using ProfileReader::ProfileReader;

  // Returns the cone of a sync from `state` to this tree. If a profile is absent or invalid, that
  // is the present one, and `progress` gets a warning unless it is null.
  git::SparseProfile resolve_or_keep(const SparseState& state, Progress* progress = nullptr) const;

  // Describes each directory of `cone` that the tree lacks, with a similar name if there is one.
  std::vector<std::string> describe_missing_directories(const git::SparseProfile& cone) const;
  void warn_of_missing_directories(const git::SparseProfile& cone, Progress& progress) const;
};

}  // namespace weir::client
