#include "client/following/followed_refs.h"

#include <algorithm>

#include "client/following/follow_client.h"
#include "client/store/local_repository.h"
#include "git/patterns.h"
#include "git/ref_name.h"
#include "util/algorithm.h"
#include "util/text.h"
#include "wire/protocol.h"

namespace weir::client {
namespace {

constexpr std::string_view kGlobCharacters = "*?[";

std::vector<std::string> expand_patterns(std::span<const std::string> patterns,
                                         const std::string& default_branch) {
  std::vector<std::string> globs;
  for (const std::string& pattern : patterns) {
    if (pattern == "HEAD") {
      globs.push_back(default_branch);
    } else if (pattern.starts_with("refs/")) {
      globs.push_back(pattern);
    } else {
      globs.push_back(std::string(kBranchPrefix) + pattern);
      globs.push_back(std::string(kTagPrefix) + pattern);
    }
  }
  return globs;
}

bool matches_name_or_parent(std::string_view glob, std::string_view name) {
  while (!git::match_glob(glob, name)) {
    const size_t slash = name.rfind('/');
    if (slash == std::string_view::npos) {
      return false;
    }
    name = name.substr(0, slash);
  }
  return true;
}

}  // namespace

std::vector<std::string> read_follow_patterns(const Config& config) {
  std::vector<std::string> patterns = config.get_all(std::string(kFollowKey));
  patterns.erase(patterns.begin(), std::find(patterns.rbegin(), patterns.rend(), "").base());
  return patterns;
}

void check_follow_pattern(std::string_view pattern) {
  std::string name = fmt::format("{}{}", kBranchPrefix, pattern);
  std::ranges::replace_if(
      name, [](char byte) { return kGlobCharacters.find(byte) != std::string_view::npos; }, 'x');
  if (!git::is_valid_ref_name(name)) {
    throw Error(ErrorCode::invalid_input,
                "cannot follow {}: expected HEAD, a ref name or a pattern such as 'topic/*'",
                quote_text(pattern));
  }
}

std::vector<wire::Ref> select_followed_refs(const wire::RefList& listing,
                                            std::span<const std::string> patterns) {
  const std::vector<std::string> globs = expand_patterns(patterns, listing.head_target);
  std::vector<wire::Ref> refs;
  for (const wire::Ref& ref : listing.refs) {
    if (std::ranges::any_of(globs, [&](const std::string& glob) {
          return matches_name_or_parent(glob, ref.name);
        })) {
      refs.push_back({ref.name, ref.peeled_id.value_or(ref.id)});
    }
  }
  return refs;
}

FollowedRefLister::FollowedRefLister(std::vector<std::string> patterns)
    : patterns_(std::move(patterns)) {}

std::vector<wire::Ref> FollowedRefLister::list_refs(Remote& remote, Deadline deadline) {
  const auto request_listing = [&] {
    wire::RefsRequest request{expand_patterns(patterns_, default_branch_)};
    for (std::string& prefix : request.prefixes) {
      prefix.resize(std::min(prefix.size(), prefix.find_first_of(kGlobCharacters)));
    }
    sort_and_deduplicate(request.prefixes);
    return remote.download_message<wire::RefList>({.endpoint = std::string(wire::kRefsEndpoint),
                                                   .body = request.encode(),
                                                   .deadline = deadline});
  };
  wire::RefList listing = request_listing();
  if (std::exchange(default_branch_, listing.head_target) != listing.head_target &&
      std::ranges::count(patterns_, "HEAD") > 0) {
    listing = request_listing();
  }
  return select_followed_refs(listing, patterns_);
}

}  // namespace weir::client
