#include "client/workspace/checkout/unnamed_tips.h"

#include "client/location/worktrees.h"
#include "client/workspace/checkout/preconditions.h"
#include "util/text.h"

namespace weir::client {

std::vector<LocalRef> list_unnamed_tips(const LocalRepository& repository) {
  std::vector<LocalRef> tips;
  const auto add_tips = [&](const GitDirectory& directory, const std::string& suffix) {
    const RefStore refs(directory);
    if (const auto head = refs.resolve("HEAD"); head && !refs.read_symbolic("HEAD")) {
      tips.push_back({"HEAD" + suffix, *head});
    }
    if (const auto tip = find_original_tip_of_rebase(directory)) {
      tips.push_back({"ORIG_HEAD" + suffix, *tip});
    }
  };
  add_tips(repository.get_directory(), "");
  for (const GitDirectory& directory : list_other_worktrees(repository.get_directory())) {
    add_tips(directory, " in " + quote_text(directory.work_tree.string()));
  }
  return tips;
}

}  // namespace weir::client
