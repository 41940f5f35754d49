#include "cli/weir/admin/ref_patterns.h"

#include "util/error.h"
#include "util/text.h"

namespace weir::cli {
namespace {

std::vector<std::string> expand_pattern(const std::string& pattern, bool includes_tags) {
  if (pattern == "HEAD" || pattern.starts_with("refs/")) {
    return {pattern};
  }
  if (includes_tags) {
    return {"refs/heads/" + pattern, "refs/tags/" + pattern};
  }
  return {"refs/heads/" + pattern};
}

}  // namespace

nlohmann::json send_ref_patterns(Console& console, const std::string& pattern, bool includes_tags,
                                 absl::FunctionRef<nlohmann::json(const std::string&)> send) {
  std::optional<nlohmann::json> result;
  std::optional<Error> first_error;
  bool matches_no_ref = true;
  for (const std::string& full_pattern : expand_pattern(pattern, includes_tags)) {
    try {
      result = send(full_pattern);
      matches_no_ref &= result->erase("matches_no_ref") > 0;
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::not_found) {
        throw;
      }
      first_error = first_error.value_or(error);
    }
  }
  if (!result) {
    throw Error(*first_error);
  }
  if (matches_no_ref) {
    console.get_progress().warn(fmt::format("pattern {} matches no ref yet", quote_text(pattern)));
  }
  return *result;
}

}  // namespace weir::cli
