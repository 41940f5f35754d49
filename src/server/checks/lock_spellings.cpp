#include "server/checks/lock_spellings.h"

#include <algorithm>

#include "replication/model/refs.h"
#include "server/checks/portable_names.h"
#include "util/text.h"

namespace weir::server {
namespace {

using replication::LockRecord;

// Whether an edit branch of `lock`, last updated by its owner, has `version` at `path` and lacks
// the locked path.
bool is_renamed_by_owner(const PushContext& context, const std::string& scope,
                         const LockRecord& lock, std::string_view path,
                         const FileVersion& version) {
  return std::ranges::any_of(
      read_edit_branches(context.state, context.repository, scope, {lock.path}),
      [&](const EditBranch& branch) {
        const auto change =
            find_latest_ref_change(context.state, context.repository.id, branch.name);
        if (!change || change->author != lock.owner || !context.stored.has_commit(branch.tip)) {
          return false;
        }
        const git::ObjectId tree = git::peel_to_tree(context.objects, branch.tip);
        return !find_file(context.objects, tree, lock.path) &&
               find_file(context.objects, tree, path) == version;
      });
}

}  // namespace

// Where the branch or the trunk has either spelling already, the two are distinct files, or the
// change is a rename, which the other rules judge.
std::string check_added_spellings(const PushContext& context, LockedPaths& locks,
                                  const BranchChange& change) {
  const replication::RepositoryId repository_id = context.repository.id;
  std::vector<git::ObjectId> old_trees;
  for (const git::ObjectId& commit : concatenate(change.old_tips, change.trunk.tips)) {
    old_trees.push_back(git::peel_to_tree(context.objects, commit));
  }
  const auto is_new_file = [&](std::string_view path) {
    return std::ranges::none_of(old_trees, [&](const git::ObjectId& tree) {
      return find_file(context.objects, tree, path).has_value();
    });
  };
  const auto select_folded_path = [&](std::string_view path, bool is_directory) {
    const std::string folded_path = fold_name(path);
    if (is_directory && (context.needs_exact_lock_fence ||
                         has_lock_with_folded_prefix(context.state, repository_id,
                                                     locks.get_scope(), folded_path + '/'))) {
      return true;
    }
    locks.add_to_fence(folded_path);
    return !is_directory;
  };
  std::string refusal;
  visit_edits(
      context.objects, git::peel_to_tree(context.objects, change.result.tips.front()), old_trees,
      select_folded_path, [&](std::string_view path, const FileVersion& version) {
        for (const LockRecord& lock : list_locks_by_folded_path(
                 context.state, repository_id, locks.get_scope(), fold_name(path))) {
          if (refusal.empty() && version && lock.path != path && lock.owner != context.author &&
              is_new_file(path) && is_new_file(lock.path) &&
              !is_renamed_by_owner(context, locks.get_scope(), lock, path, version)) {
            refusal = fmt::format("{}; {} differs from it only in case or Unicode normalization",
                                  locks.describe_violation(lock.path), quote_text(path));
          }
        }
      });
  return refusal;
}

}  // namespace weir::server
