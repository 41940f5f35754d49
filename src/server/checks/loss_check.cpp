#include "server/checks/loss_check.h"

#include "git/tree.h"
#include "server/checks/new_commits.h"
#include "util/text.h"

namespace weir::server {

void check_lost_files(const PushContext& context, Repository& repository,
                      const storage::ObjectReader& objects, std::span<CheckedUpdate> updates) {
  if (!repository.may_have_damaged_segments()) {
    return;
  }
  storage::CopyChecker checker = repository.make_copy_checker();
  const auto is_lost = [&](const git::ObjectId& id) {
    const std::optional<storage::Ordinal> ordinal = objects.find(id);
    return ordinal && checker.is_unrecoverable(objects, *ordinal);
  };
  const auto check_commit = [&](const git::ObjectId& commit) {
    std::string refusal;
    const auto select_all = [](std::string_view /*path*/, bool /*is_directory*/) { return true; };
    const auto check_edit = [&](std::string_view path, const FileVersion& version) {
      if (refusal.empty() && version && version->mode != git::kModeGitlink &&
          is_lost(version->id)) {
        refusal = fmt::format(
            "commit {:.12} adds {}, but the cluster has lost blob {} and the push does not bring "
            "it; see 'Repair a lost object' in the operators' backup.md",
            commit, quote_text(path), version->id);
      }
    };
    visit_commit_edits(context.objects, commit, select_all, check_edit);
    return refusal;
  };
  NewCommits(context, list_open_updates(updates), "refs/").refuse_violations(check_commit);
}

}  // namespace weir::server
