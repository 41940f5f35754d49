// The command that removes segments of which no voter has even the table.
//
// Their objects are unknown, so the submitter supplies those that the roots and the other segments
// refer to. The rest leaves the repository, as in a sweep (model/segments.h). That is safe only if
// no root and no segment has been added since the submitter followed the references.

#pragma once

#include "replication/model/segments.h"
#include "replication/state/command.h"

namespace weir::replication {

// Changes with the repository's catalog and with its roots.
uint64_t compute_reachability_checksum(const State& state, RepositoryId repository_id);

// Applies `replacement` as a whole sweep. Throws conflict like CommitCompaction, and unless the
// repository still has `reachability_checksum`.
struct ReplaceLostSegments {
  static constexpr std::string_view kName = "replace_lost_segments";
  static constexpr FormatLevel kFormatLevel = 4;

  CommitCompaction replacement;
  uint64_t reachability_checksum = 0;

  Empty apply(State& state) const;
  static auto get_fields(auto& self) {
    return std::tie(self.replacement, self.reachability_checksum);
  }
};

}  // namespace weir::replication
