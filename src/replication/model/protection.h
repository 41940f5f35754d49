// Protected refs. None can be deleted, a branch only moves forward, and a tag never moves.

#pragma once

#include "replication/model/repositories.h"

namespace weir::replication {

inline constexpr size_t kMaxProtectionPatternCount = 1000;

// The pattern that stands for the default branch, whichever that is. A new repository has only it.
inline constexpr std::string_view kDefaultBranchPattern = "HEAD";

// Every other pattern is a glob over full ref names, such as refs/heads/release/*. It also matches
// the refs below a name that it matches, such as refs/heads/release/console/1.0.
bool match_ref_pattern(const RepositoryRecord& repository, std::string_view pattern,
                       std::string_view name);
// Throws invalid_input for a pattern that can match no ref.
void check_ref_pattern(std::string_view pattern);

std::vector<std::string> list_protection_patterns(const State& state, RepositoryId repository_id);

// Adds or removes one pattern. Throws invalid_input for a pattern that can match no ref, and
// not_found for the removal of a pattern that is not listed.
struct SetProtection {
  static constexpr std::string_view kName = "set_protection";

  RepositoryId repository_id = 0;
  std::string pattern;
  bool is_protected = true;

  Empty apply(State& state) const;
  static auto get_fields(auto& self) {
    return std::tie(self.repository_id, self.pattern, self.is_protected);
  }
};

}  // namespace weir::replication
