#include "replication/model/protection.h"

#include <algorithm>

#include "git/patterns.h"
#include "util/text.h"

namespace weir::replication {
namespace {

constexpr RepositoryTable<std::vector<std::string>> kPatterns{TableId::protection_patterns};

}  // namespace

bool match_ref_pattern(const RepositoryRecord& repository, std::string_view pattern,
                       std::string_view name) {
  if (pattern == kDefaultBranchPattern) {
    return name == repository.default_branch;
  }
  while (!git::match_glob(pattern, name)) {
    const size_t slash = name.rfind('/');
    if (slash == std::string_view::npos) {
      return false;
    }
    name = name.substr(0, slash);
  }
  return true;
}

void check_ref_pattern(std::string_view pattern) {
  if (pattern != kDefaultBranchPattern && !pattern.starts_with("refs/")) {
    throw Error(ErrorCode::invalid_input,
                "invalid pattern {}: expected HEAD or a full name such as refs/heads/release/*",
                quote_text(pattern));
  }
}

std::vector<std::string> list_protection_patterns(const State& state, RepositoryId repository_id) {
  return state.find(kPatterns.make_key(repository_id))
      .value_or(std::vector{std::string(kDefaultBranchPattern)});
}

Empty SetProtection::apply(State& state) const {
  check_ref_pattern(pattern);
  std::vector<std::string> patterns =
      list_protection_patterns(state, get_repository(state, repository_id).id);
  const bool was_listed = std::erase(patterns, pattern) > 0;
  if (is_protected) {
    patterns.push_back(pattern);
  } else if (!was_listed) {
    throw Error(ErrorCode::not_found, "{} is not a protection pattern; the patterns are: {}",
                quote_text(pattern), escape_text(fmt::to_string(fmt::join(patterns, ", "))));
  }
  if (patterns.size() > kMaxProtectionPatternCount) {
    throw Error(ErrorCode::limit_exceeded, "a repository has at most {} protection patterns",
                kMaxProtectionPatternCount);
  }
  state.put(kPatterns.make_key(repository_id), patterns);
  return {};
}

}  // namespace weir::replication
