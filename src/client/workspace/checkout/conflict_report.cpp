#include "client/workspace/checkout/conflict_report.h"

#include <algorithm>
#include <array>

#include "client/workspace/checkout/preparation.h"
#include "platform/write_guard.h"
#include "util/algorithm.h"
#include "util/text.h"

namespace weir::client {

std::string format_conflicts(std::vector<Conflict> conflicts) {
  const std::array<std::string, 4> descriptions = {
      "local edit", "staged change", "untracked file",
      fmt::format("{} in another program", WriteGuard::describe_use())};
  sort_and_deduplicate(conflicts);
  std::vector<std::string> lines;
  lines.reserve(conflicts.size());
  for (const Conflict& conflict : conflicts) {
    lines.push_back(
        fmt::format("{} ({})", conflict.path, descriptions.at(static_cast<size_t>(conflict.kind))));
  }
  return format_list(lines);
}

void check_no_conflicts(const std::vector<Conflict>& conflicts) {
  if (conflicts.empty()) {
    return;
  }
  if (std::ranges::count(conflicts, ConflictKind::in_use, &Conflict::kind) <
      std::ssize(conflicts)) {
    refuse_to_overwrite(format_conflicts(conflicts));
  }
  throw Error(ErrorCode::conflict,
              "nothing was changed, because these files are in use:{}\n"
              "Close them, then run the command again.",
              format_conflicts(conflicts));
}

}  // namespace weir::client
