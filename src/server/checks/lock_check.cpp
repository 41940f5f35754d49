#include "server/checks/lock_check.h"

#include <map>
#include <utility>

#include "replication/model/refs.h"
#include "server/checks/lock_spellings.h"
#include "util/outage.h"

namespace weir::server {
namespace {

using replication::LockRecord;

// The new values of the branches of `updates` that neither a check nor the log rejects.
absl::flat_hash_set<git::ObjectId> list_accepted_tips(const PushContext& context,
                                                      std::span<const CheckedUpdate> updates) {
  std::vector<replication::RefUpdate> branch_updates;
  for (const CheckedUpdate& checked : updates) {
    if (checked.refusal.empty() && checked.is_branch()) {
      branch_updates.push_back(checked.update);
    }
  }
  absl::flat_hash_set<size_t> rejected_indexes;
  for (const replication::RefRejection& rejection :
       predict_rejections(context.state, context.repository, branch_updates)) {
    rejected_indexes.insert(rejection.update_index);
  }
  absl::flat_hash_set<git::ObjectId> tips;
  for (size_t index = 0; index < branch_updates.size(); ++index) {
    const replication::RefUpdate& update = branch_updates[index];
    if (!rejected_indexes.contains(index) && !update.new_value.is_zero()) {
      tips.insert(update.peeled_value.value_or(update.new_value));
    }
  }
  return tips;
}

}  // namespace

void LockCheck::check_updates(std::span<CheckedUpdate> updates) {
  std::map<std::string, UpdateList> branches_by_scope;
  UpdateList other_refs;
  for (CheckedUpdate* checked : list_open_updates(updates)) {
    const std::string scope =
        replication::get_lock_scope(context_.rules, context_.repository, checked->update.name);
    (checked->is_branch() ? branches_by_scope[scope] : other_refs).push_back(checked);
  }
  for (const auto& [scope, branches] : branches_by_scope) {
    check_scope(scope, branches, /*are_branches=*/true);
    for (CheckedUpdate* branch : branches) {
      if (branch->refusal.empty()) {
        // An unreadable edit branch stays recorded.
        skip_if_unreadable([&] { recorder_.record_merged_edits(*branch); });
        skip_if_unreadable([&] { recorder_.record_unmerged_edits(*branch); });
      }
    }
    skip_if_unreadable([&] { recorder_.record_reused_names(branches); });
  }
  if (other_refs.empty()) {
    return;
  }
  // Such as the tag of a release whose branch has a scope of its own.
  const absl::flat_hash_set<git::ObjectId> accepted_tips = list_accepted_tips(context_, updates);
  std::erase_if(other_refs, [&](const CheckedUpdate* checked) {
    return accepted_tips.contains(checked->get_tip());
  });
  if (!other_refs.empty()) {
    check_scope("", other_refs, /*are_branches=*/false);
  }
}

void LockCheck::check_restorations(std::span<CheckedUpdate> updates,
                                   const git::ObjectId& undone_value) {
  for (CheckedUpdate* checked : list_open_updates(updates)) {
    const replication::RefUpdate& update = checked->update;
    const git::ObjectId old_tip = find_last_value(context_, update);
    locks_.set_scope(replication::get_lock_scope(context_.rules, context_.repository, update.name));
    skip_if_unreadable([&] { recorder_.record_merged_edits(*checked); });
    skip_if_unreadable([&] { recorder_.record_unmerged_edits(*checked); });
    if (!checked->is_branch() || old_tip.is_zero() ||
        !locks_.select_path("", /*is_directory=*/true)) {
      continue;
    }
    // A restoration is also the remedy for a branch whose objects are lost, so only an outage,
    // which passes, may fail it.
    PathSet paths;
    try {
      // The log refuses an old value that is not stored.
      if (context_.stored.has_commit(old_tip)) {
        paths = locks_.list_changed_paths({checked->get_tip()}, {old_tip});
      }
      if (!paths.empty() && !undone_value.is_zero()) {
        const PathSet changed_paths = std::exchange(paths, {});
        paths =
            list_differing_paths(context_.objects, changed_paths, checked->get_tip(), undone_value);
      }
      if (!paths.empty()) {
        erase_paths(paths, changes_.list_tracked_paths(*checked, old_tip, paths));
      }
    } catch (const Error& error) {
      if (is_outage(error) || !is_unreadable(error)) {
        throw;
      }
    }
    erase_paths(paths, locks_.list_own_paths(paths));
    if (!paths.empty()) {
      checked->refusal = fmt::format(
          "{}; the restoration would change it. Ask the owner to unlock it, or break the lock with "
          "'weir unlock --force'",
          locks_.describe_violation(*paths.begin()));
    }
  }
}

void LockCheck::check_scope(const std::string& scope, const UpdateList& updates,
                            bool are_branches) {
  locks_.set_scope(scope);
  scopes_.insert(scope);
  if (!locks_.select_path("", /*is_directory=*/true)) {
    return;
  }
  NewCommits new_commits(context_, updates, are_branches ? "refs/heads/" : "refs/");
  new_commits.refuse_violations(
      [&](const git::ObjectId& id) { return check_commit(id, are_branches); });
  for (CheckedUpdate* checked : updates) {
    // The log refuses an old value that is not stored.
    const git::ObjectId& old_value = checked->update.old_value;
    if (are_branches && checked->refusal.empty() &&
        (old_value.is_zero() || context_.stored.has_commit(old_value))) {
      const BranchChange change = changes_.read_branch_change(*checked, new_commits);
      checked->refusal = check_branch_change(change);
      if (checked->refusal.empty() && locks_.has_other_spelling()) {
        checked->refusal = check_added_spellings(context_, locks_, change);
      }
      if (checked->refusal.empty()) {
        for (const std::string& path :
             locks_.list_own_paths(unite_paths({change.edited_paths, change.copied_paths}))) {
          edited_own_lock_ids_.insert(locks_.get_lock(path).id);
        }
        recorder_.record_locked_edits(change);
      }
    }
  }
}

std::string LockCheck::check_commit(const git::ObjectId& commit, bool is_on_branch) {
  for (const auto& [path, version] : locks_.read_edits(commit)) {
    const LockRecord lock = locks_.get_lock(path);
    if (lock.owner != context_.author) {
      return locks_.describe_violation(path);
    }
    if (!is_on_branch) {
      edited_own_lock_ids_.insert(lock.id);
    }
  }
  return "";
}

std::string LockCheck::check_branch_change(const BranchChange& change) const {
  if (locks_.lacks_trunk()) {
    for (const std::string& path : change.changed_paths) {
      if (locks_.get_lock(path).owner != context_.author) {
        return fmt::format(
            "{}; only the owner can change it until an administrator runs 'weir admin repo "
            "set-default-branch'",
            locks_.describe_violation(path));
      }
    }
  }
  // A merge of the trunk may change many files. Those that only follow it need no edit branch.
  PathSet paths = unite_paths({change.changed_paths, change.dropped_paths, change.copied_paths});
  erase_paths(paths, change.tracked_paths);
  paths.insert(change.edited_paths.begin(), change.edited_paths.end());
  erase_paths(paths, locks_.list_own_paths(paths));
  std::vector<EditBranch> branches =
      read_edit_branches(context_.state, context_.repository, locks_.get_scope(), paths);

  // The paths that must end at their latest version. A deleted edit branch is one again if it is
  // created again.
  PathSet replaced_paths = intersect_paths(change.changed_paths, paths);
  erase_paths(replaced_paths, change.trunk_paths);
  PathSet recreated_paths;
  for (const EditBranch& branch : branches) {
    if (branch.name == change.name) {
      recreated_paths = intersect_paths(branch.paths, change.copied_paths);
    }
  }
  erase_merged_paths(comparison_, change.trunk, branches);
  // The gained edit may be the original of one that the trunk has as a copy.
  PathSet discarded_paths = intersect_paths(change.edited_paths, paths);
  erase_paths(discarded_paths, change.changed_paths);
  erase_paths(discarded_paths,
              comparison_.list_equal_paths(change.result.tips, change.trunk.tips, discarded_paths));
  discarded_paths.merge(intersect_paths(change.dropped_paths, paths));
  for (const EditBranch& branch : branches) {
    discarded_paths.merge(list_discarded_paths(change, branch));
  }

  PathSet stale_paths = unite_paths({replaced_paths, recreated_paths, discarded_paths});
  PathSet latest_paths =
      list_latest_paths(comparison_, change.trunk, std::move(branches), change.result, stale_paths);
  erase_paths(replaced_paths, change.made_paths);
  erase_paths(latest_paths, replaced_paths);
  erase_paths(stale_paths, latest_paths);
  if (stale_paths.empty()) {
    return "";
  }
  const std::string& path = *stale_paths.begin();
  return fmt::format(
      "{}; the push would {}. Merge the latest version and keep it, or ask the owner to push",
      locks_.describe_violation(path),
      discarded_paths.contains(path) ? "discard the owner's latest version"
                                     : "change it to a version other than the latest");
}

PathSet LockCheck::list_discarded_paths(const BranchChange& change,
                                        const EditBranch& branch) const {
  const PathSet changed_paths = intersect_paths(branch.paths, change.changed_paths);
  const PathSet paths =
      unite_paths({changed_paths, intersect_paths(branch.paths, change.edited_paths)});
  if (paths.empty()) {
    return {};
  }
  // What the trunk has merged counts as merged everywhere.
  const auto list_bases = [&](const CommitIds& tips) {
    return context_.stored.list_merge_bases(concatenate(tips, change.trunk.tips), {{branch.tip}});
  };
  const auto list_unequal_paths = [&](const CommitIds& commits, PathSet kept_paths) {
    erase_paths(kept_paths, comparison_.list_equal_paths(change.result.tips, commits, kept_paths));
    return kept_paths;
  };
  const CommitIds old_bases = list_bases(change.old_tips);
  const CommitIds new_bases = list_bases(change.result.stored_tips);
  return unite_paths(
      {list_unequal_paths(new_bases, comparison_.list_updated_paths(old_bases, new_bases, paths)),
       list_unequal_paths({branch.tip},
                          comparison_.list_equal_paths(old_bases, {branch.tip}, changed_paths))});
}

void LockCheck::add_to_command(replication::CommitPush& command) const {
  locks_.fill_fence(command.push.lock_fence);
  recorder_.add_to_command(command);
}

std::vector<uint64_t> LockCheck::list_released_locks(const ParsedPushOptions& options) const {
  std::set<uint64_t> ids =
      options.unlocks_edited_files ? edited_own_lock_ids_ : std::set<uint64_t>();
  for (const std::string& scope : scopes_.empty() ? std::set<std::string>{""} : scopes_) {
    for (const std::string& path : options.kept_paths) {
      if (const auto lock = find_lock(context_.state, context_.repository.id, path, scope)) {
        ids.erase(lock->id);
      }
    }
    for (const std::string& path : options.unlocked_paths) {
      const std::optional<LockRecord> lock =
          find_lock(context_.state, context_.repository.id, path, scope);
      if (lock && lock->owner == context_.author) {
        ids.insert(lock->id);
      }
    }
  }
  return {ids.begin(), ids.end()};
}

}  // namespace weir::server
