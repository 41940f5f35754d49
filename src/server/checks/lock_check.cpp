#include "server/checks/lock_check.h"

#include <algorithm>
#include <functional>
#include <map>
#include <utility>

#include "replication/model/merged_branches.h"
#include "replication/model/refs.h"
#include "server/checks/portable_names.h"
#include "util/outage.h"
#include "util/text.h"

namespace weir::server {
namespace {

using replication::LockFence;
using replication::LockRecord;

// Past this the fence covers the whole tree, which keeps the log entry small.
constexpr size_t kMaxFenceHashCount = 50'000;
constexpr size_t kMaxExactFenceHashCount = 2'000'000;

// Deleting a scope's branch and creating it again is an update like any other. Any other new branch
// counts as an update from the nearest published commit that it reaches.
git::ObjectId find_previous_value(const PushContext& context, const CheckedUpdate& checked,
                                  bool is_scope_branch, NewCommits& new_commits) {
  const replication::RefUpdate& update = checked.update;
  if (!update.old_value.is_zero()) {
    return update.old_value;
  }
  if (is_scope_branch) {
    if (const auto deletion =
            find_latest_ref_change(context.state, context.repository.id, update.name)) {
      return deletion->old_value;
    }
  }
  const git::ObjectId& tip = checked.get_tip();
  if (new_commits.list_boundary(tip) != new_commits.list_stored_tips(tip)) {
    new_commits.erase_published();
  }
  const std::vector<git::ObjectId> boundary = new_commits.list_boundary(tip);
  return boundary.empty() ? update.old_value : boundary.front();
}

// The old value, or that before a retained deletion.
git::ObjectId find_last_value(const PushContext& context, const replication::RefUpdate& update) {
  const auto deletion =
      update.old_value.is_zero()
          ? find_latest_ref_change(context.state, context.repository.id, update.name)
          : std::nullopt;
  return deletion ? deletion->old_value : update.old_value;
}

bool drops_commits(const PushContext& context, const git::ObjectId& old_tip,
                   const MergeSide& result) {
  return !context.stored.list_commits({{old_tip}}, result.stored_tips).empty();
}

CommitIds concatenate(CommitIds commits, const CommitIds& other_commits) {
  commits.insert(commits.end(), other_commits.begin(), other_commits.end());
  return commits;
}

// An entry that takes effect with the update of `updated_branch`, and does not record that branch.
proto::LockedEdit make_record_change(const std::string& scope, const std::string& path,
                                     const std::string& updated_branch) {
  proto::LockedEdit edit;
  edit.set_scope(scope);
  edit.set_path(path);
  edit.set_branch(updated_branch);
  edit.set_is_scope_branch(true);
  return edit;
}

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
        skip_if_unreadable([&] { record_merged_edits(*branch); });
        skip_if_unreadable([&] { record_unmerged_edits(*branch); });
      }
    }
    skip_if_unreadable([&] { record_reused_names(branches); });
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
    scope_ = replication::get_lock_scope(context_.rules, context_.repository, update.name);
    skip_if_unreadable([&] { record_merged_edits(*checked); });
    skip_if_unreadable([&] { record_unmerged_edits(*checked); });
    if (!checked->is_branch() || old_tip.is_zero() || !select_path("", /*is_directory=*/true)) {
      continue;
    }
    // A restoration is also the remedy for a branch whose objects are lost, so only an outage,
    // which passes, may fail it.
    PathSet paths;
    try {
      // The log refuses an old value that is not stored.
      if (context_.stored.has_commit(old_tip)) {
        paths = list_changed_paths({checked->get_tip()}, {old_tip});
      }
      if (!paths.empty() && !undone_value.is_zero()) {
        const PathSet changed_paths = std::exchange(paths, {});
        paths =
            list_differing_paths(context_.objects, changed_paths, checked->get_tip(), undone_value);
      }
      if (!paths.empty()) {
        erase_paths(paths, list_tracked_paths(*checked, old_tip, paths));
      }
    } catch (const Error& error) {
      if (is_outage(error) || !is_unreadable(error)) {
        throw;
      }
    }
    erase_paths(paths, list_own_paths(paths));
    if (!paths.empty()) {
      checked->refusal = fmt::format(
          "{}; the restoration would change it. Ask the owner to unlock it, or break the lock with "
          "'weir unlock --force'",
          describe_violation(*paths.begin()));
    }
  }
}

PathSet LockCheck::list_tracked_paths(const CheckedUpdate& checked, const git::ObjectId& old_tip,
                                      const PathSet& changed_paths) {
  const std::string trunk_name = get_scope_branch(context_.state, context_.repository, scope_);
  const git::ObjectId trunk_tip = context_.find_tip(trunk_name);
  if (checked.update.name == trunk_name || lacks_trunk() ||
      !context_.stored.has_commit(trunk_tip) || !context_.stored.has_commit(checked.get_tip())) {
    return {};
  }
  BranchChange change{.name = checked.update.name,
                      .trunk = MergeSide::from_stored({trunk_tip}),
                      .old_tips = {old_tip},
                      .result = MergeSide::from_stored({checked.get_tip()}),
                      .changed_paths = changed_paths};
  compare_with_trunk(change, /*is_creation=*/false);
  return change.tracked_paths;
}

void LockCheck::check_scope(const std::string& scope, const UpdateList& updates,
                            bool are_branches) {
  scope_ = scope;
  scopes_.insert(scope);
  edits_by_commit_.clear();
  if (!select_path("", /*is_directory=*/true)) {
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
      const BranchChange change = read_branch_change(*checked, new_commits);
      checked->refusal = check_branch_change(change);
      if (checked->refusal.empty() && has_other_spelling_) {
        checked->refusal = check_added_spellings(change);
      }
      if (checked->refusal.empty()) {
        record_locked_edits(change);
      }
    }
  }
}

const VersionMap& LockCheck::read_edits(const git::ObjectId& commit) {
  const auto [entry, is_new] = edits_by_commit_.try_emplace(commit);
  VersionMap& edits = entry->second;
  if (is_new) {
    visit_commit_edits(
        context_.objects, commit, std::bind_front(&LockCheck::select_path, this),
        [&](std::string_view path, const FileVersion& version) { edits.emplace(path, version); });
  }
  return edits;
}

std::string LockCheck::check_commit(const git::ObjectId& commit, bool is_on_branch) {
  for (const auto& [path, version] : read_edits(commit)) {
    const LockRecord lock = get_lock(path);
    if (lock.owner != context_.author) {
      return describe_violation(path);
    }
    if (!is_on_branch) {
      edited_own_lock_ids_.insert(lock.id);
    }
  }
  return "";
}

LockCheck::BranchChange LockCheck::read_branch_change(const CheckedUpdate& checked,
                                                      NewCommits& new_commits) {
  const std::string trunk_name = get_scope_branch(context_.state, context_.repository, scope_);
  const git::ObjectId& tip = checked.get_tip();
  const auto list_if_stored = [&](const git::ObjectId& id) {
    return context_.stored.has_commit(id) ? CommitIds{id} : CommitIds();
  };
  BranchChange change{.name = checked.update.name, .is_trunk = checked.update.name == trunk_name};
  change.old_tips = list_if_stored(
      find_previous_value(context_, checked, change.is_trunk || lacks_trunk(), new_commits));
  const CommitIds trunk_tips = list_if_stored(context_.find_tip(trunk_name));
  change.trunk =
      MergeSide::from_stored(trunk_tips.empty() && change.is_trunk ? change.old_tips : trunk_tips);
  change.result = {
      {tip}, new_commits.list_stored_tips(tip), new_commits.list_unstored_members(tip)};

  change.changed_paths = list_changed_paths({tip}, change.old_tips);
  if (!change.is_trunk) {
    compare_with_trunk(change, /*is_creation=*/checked.update.old_value.is_zero());
  }

  const CommitIds gained_commits =
      concatenate(change.result.unstored_commits,
                  context_.stored.list_commits(change.result.stored_tips,
                                               concatenate(change.old_tips, change.trunk.tips)));
  for (const git::ObjectId& commit : gained_commits) {
    for (const auto& [path, version] : read_edits(commit)) {
      change.edited_paths.insert(path);
    }
  }
  const VersionMap versions =
      comparison_.read_versions({tip}, intersect_paths(change.changed_paths, change.edited_paths));
  for (const git::ObjectId& commit : gained_commits) {
    for (const auto& [path, version] : read_edits(commit)) {
      if (has_version(versions, path, version)) {
        change.made_paths.insert(path);
      }
    }
  }
  return change;
}

void LockCheck::compare_with_trunk(BranchChange& change, bool is_creation) {
  const CommitIds old_bases = context_.stored.list_merge_bases(change.old_tips, change.trunk.tips);
  const CommitIds new_bases =
      context_.stored.list_merge_bases(change.result.stored_tips, change.trunk.tips);
  if (is_creation) {
    change.copied_paths = comparison_.list_missing_paths(
        change.trunk, change.result, list_changed_paths(change.result.tips, new_bases));
  }
  const bool stays_on_trunk = old_bases == change.old_tips && new_bases == change.result.tips;
  change.dropped_paths =
      stays_on_trunk ? change.changed_paths : list_changed_paths(new_bases, old_bases);
  // Where several bases differ, their merges may still agree.
  if (old_bases.size() > 1 || new_bases.size() > 1) {
    change.dropped_paths =
        comparison_.list_updated_paths(old_bases, new_bases, change.dropped_paths);
  }
  change.trunk_paths =
      comparison_.list_equal_paths(change.result.tips, new_bases, change.dropped_paths);
  erase_paths(change.dropped_paths, change.trunk_paths);
  if (!context_.stored.list_commits(old_bases, new_bases).empty()) {
    change.trunk_paths.clear();
  }
  change.tracked_paths =
      comparison_.list_equal_paths(change.old_tips, old_bases, change.trunk_paths);
}

PathSet LockCheck::list_changed_paths(const CommitIds& commits, const CommitIds& bases) {
  if (commits == bases) {
    return {};
  }
  const auto list_trees = [&](const CommitIds& ids) {
    std::vector<git::ObjectId> trees;
    for (const git::ObjectId& id : ids) {
      trees.push_back(git::peel_to_tree(context_.objects, id));
    }
    return ids.empty() ? std::vector{git::ObjectId(context_.repository.hash_algorithm)} : trees;
  };
  PathSet paths;
  for (const git::ObjectId& tree : list_trees(commits)) {
    for (const git::ObjectId& base : list_trees(bases)) {
      visit_edits(
          context_.objects, tree, {{base}}, std::bind_front(&LockCheck::select_path, this),
          [&](std::string_view path, const FileVersion& /*version*/) { paths.emplace(path); });
    }
  }
  return paths;
}

std::string LockCheck::check_branch_change(const BranchChange& change) const {
  if (lacks_trunk()) {
    for (const std::string& path : change.changed_paths) {
      if (get_lock(path).owner != context_.author) {
        return fmt::format(
            "{}; only the owner can change it until an administrator runs 'weir admin repo "
            "set-default-branch'",
            describe_violation(path));
      }
    }
  }
  // A merge of the trunk may change many files. Those that only follow it need no edit branch.
  PathSet paths = unite_paths({change.changed_paths, change.dropped_paths, change.copied_paths});
  erase_paths(paths, change.tracked_paths);
  paths.insert(change.edited_paths.begin(), change.edited_paths.end());
  erase_paths(paths, list_own_paths(paths));
  std::vector<EditBranch> branches =
      read_edit_branches(context_.state, context_.repository, scope_, paths);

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
      describe_violation(path),
      discarded_paths.contains(path) ? "discard the owner's latest version"
                                     : "change it to a version other than the latest");
}

// Where the branch or the trunk has either spelling already, the two are distinct files, or the
// change is a rename, which the other rules judge.
std::string LockCheck::check_added_spellings(const BranchChange& change) {
  const replication::RepositoryId repository_id = context_.repository.id;
  std::vector<git::ObjectId> old_trees;
  for (const git::ObjectId& commit : concatenate(change.old_tips, change.trunk.tips)) {
    old_trees.push_back(git::peel_to_tree(context_.objects, commit));
  }
  const auto is_new_file = [&](std::string_view path) {
    return std::ranges::none_of(old_trees, [&](const git::ObjectId& tree) {
      return find_file(context_.objects, tree, path).has_value();
    });
  };
  const auto select_folded_path = [&](std::string_view path, bool is_directory) {
    const std::string folded_path = fold_name(path);
    if (is_directory &&
        (context_.needs_exact_lock_fence ||
         has_lock_with_folded_prefix(context_.state, repository_id, scope_, folded_path + '/'))) {
      return true;
    }
    path_hashes_.insert(LockFence::hash_path(folded_path));
    return !is_directory;
  };
  std::string refusal;
  visit_edits(
      context_.objects, git::peel_to_tree(context_.objects, change.result.tips.front()), old_trees,
      select_folded_path, [&](std::string_view path, const FileVersion& version) {
        for (const LockRecord& lock :
             list_locks_by_folded_path(context_.state, repository_id, scope_, fold_name(path))) {
          if (refusal.empty() && version && lock.path != path && lock.owner != context_.author &&
              is_new_file(path) && is_new_file(lock.path) &&
              !is_renamed_by_owner(lock, path, version)) {
            refusal = fmt::format("{}; {} differs from it only in case or Unicode normalization",
                                  describe_violation(lock.path), quote_text(path));
          }
        }
      });
  return refusal;
}

bool LockCheck::is_renamed_by_owner(const LockRecord& lock, std::string_view path,
                                    const FileVersion& version) const {
  return std::ranges::any_of(
      read_edit_branches(context_.state, context_.repository, scope_, {lock.path}),
      [&](const EditBranch& branch) {
        const auto change =
            find_latest_ref_change(context_.state, context_.repository.id, branch.name);
        if (!change || change->author != lock.owner || !context_.stored.has_commit(branch.tip)) {
          return false;
        }
        const git::ObjectId tree = git::peel_to_tree(context_.objects, branch.tip);
        return !find_file(context_.objects, tree, lock.path) &&
               find_file(context_.objects, tree, path) == version;
      });
}

bool LockCheck::lacks_trunk() const {
  return scope_.empty() && has_branches_without_default(context_.state, context_.repository);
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

PathSet LockCheck::list_kept_paths(const BranchChange& change, const EditBranch& branch) const {
  if (branch.is_deleted || branch.name == change.name) {
    return {};
  }
  const MergeSide side = branch.get_side();
  const PathSet unmerged_paths = comparison_.list_missing_paths(change.trunk, side, branch.paths);
  const PathSet missing_paths = comparison_.list_missing_paths(change.result, side, unmerged_paths);
  PathSet kept_paths = change.is_trunk ? missing_paths : unmerged_paths;
  const PathSet independent_paths = comparison_.list_missing_paths(
      side, change.result, intersect_paths(missing_paths, change.made_paths));
  if (!independent_paths.empty()) {
    // If the merge bases conflict, either version may be the newer one.
    const CommitIds bases = context_.stored.list_merge_bases(change.result.stored_tips, side.tips);
    for (const auto& [path, version] : comparison_.read_versions(bases, independent_paths)) {
      kept_paths.erase(path);
    }
  }
  return kept_paths;
}

void LockCheck::record_locked_edits(const BranchChange& change) {
  for (const std::string& path :
       list_own_paths(unite_paths({change.edited_paths, change.copied_paths}))) {
    edited_own_lock_ids_.insert(get_lock(path).id);
  }
  PathSet paths = list_own_paths(unite_paths({change.changed_paths, change.edited_paths}));
  if (!change.is_trunk) {
    paths = comparison_.list_missing_paths(change.trunk, change.result, paths);
  }
  std::map<std::string, proto::LockedEdit> edits;
  for (const EditBranch& branch :
       read_edit_branches(context_.state, context_.repository, scope_, paths)) {
    const PathSet kept_paths = list_kept_paths(change, branch);
    for (const std::string& path : branch.paths) {
      proto::LockedEdit& edit = edits[path];
      if (!kept_paths.contains(path)) {
        edit.add_obsolete_branches(branch.name);
      }
    }
  }
  if (!change.is_trunk) {
    for (const EditBranch& branch : read_edit_branches(context_.state, context_.repository, scope_,
                                                       list_own_paths(change.copied_paths))) {
      if (!branch.tip.is_zero()) {
        paths.merge(comparison_.list_equal_paths(change.result.tips, {branch.tip}, branch.paths));
      }
    }
    for (const std::string& path : paths) {
      edits.try_emplace(path);
    }
  }
  for (auto& [path, edit] : edits) {
    edit.set_scope(scope_);
    edit.set_path(path);
    edit.set_branch(change.name);
    edit.set_is_scope_branch(change.is_trunk);
    locked_edits_.push_back(std::move(edit));
  }
}

void LockCheck::record_merged_edits(CheckedUpdate& checked) {
  const replication::State& state = context_.state;
  const replication::RefUpdate& update = checked.update;
  if (lacks_trunk() || update.name != get_scope_branch(state, context_.repository, scope_) ||
      !may_have_edit_branches(state, context_.repository.id, scope_, "") ||
      !context_.stored.has_commit(update.old_value)) {
    return;
  }
  const git::ObjectId& tip = checked.get_tip();
  PathSet paths;
  visit_edits(
      context_.objects, git::peel_to_tree(context_.objects, tip),
      {{git::peel_to_tree(context_.objects, update.old_value)}},
      [&](std::string_view path, bool is_directory) {
        return may_have_edit_branches(state, context_.repository.id, scope_,
                                      std::string(path) + (is_directory ? "/" : ""));
      },
      [&](std::string_view path, const FileVersion& /*version*/) { paths.emplace(path); });
  const std::vector<EditBranch> branches =
      read_edit_branches(state, context_.repository, scope_, paths);
  if (branches.empty()) {
    return;
  }
  const MergeSide result = read_result(checked);
  const MergeSide trunk = MergeSide::from_stored({context_.find_tip(update.name)});
  const bool keeps_trunk =
      !trunk.tips.front().is_zero() && !drops_commits(context_, update.old_value, result);
  for (const EditBranch& branch : branches) {
    std::vector<EditBranch> unmerged = {branch};
    erase_merged_paths(comparison_, result, unmerged);
    if (keeps_trunk) {
      erase_merged_paths(comparison_, trunk, unmerged);
    }
    for (const std::string& path : branch.paths) {
      if (unmerged.empty() || !unmerged.front().paths.contains(path)) {
        merged_edits_.push_back(make_record_change(scope_, path, update.name));
        merged_edits_.back().add_obsolete_branches(branch.name);
      }
    }
  }
}

// A branch that has another version by now holds other work, or has been recorded again. One that
// lacks the trunk's new version has been superseded. Versions alone do not show that a merge was
// undone: after a squash, a revert lacks the branch's version, and a later edit includes it.
void LockCheck::record_unmerged_edits(CheckedUpdate& checked) {
  const replication::State& state = context_.state;
  const replication::RefUpdate& update = checked.update;
  if (!has_merged_branches(state, context_.repository.id) || context_.submit_base ||
      lacks_trunk() || update.name != get_scope_branch(state, context_.repository, scope_)) {
    return;
  }
  const git::ObjectId old_tip = find_last_value(context_, update);
  if (!context_.stored.has_commit(old_tip)) {
    return;
  }
  const MergeSide result = read_result(checked);
  absl::flat_hash_set<Bytes> dropped_ids;
  for (const git::ObjectId& id : context_.stored.list_commits({{old_tip}}, result.stored_tips)) {
    dropped_ids.emplace(id.get_bytes());
  }
  if (dropped_ids.empty()) {
    return;
  }
  for (const proto::MergedBranch& branch :
       list_merged_branches(state, context_.repository.id, scope_)) {
    const git::ObjectId tip = context_.find_tip(branch.name());
    if (tip.is_zero() || branch.name() == update.name ||
        !dropped_ids.contains(branch.scope_tip())) {
      continue;
    }
    skip_if_unreadable([&] {
      const MergeSide side = MergeSide::from_stored({tip});
      PathSet paths = comparison_.list_equal_paths({tip}, {git::ObjectId::from_bytes(branch.tip())},
                                                   {branch.paths().begin(), branch.paths().end()});
      PathSet merged_paths = paths;
      paths = comparison_.list_missing_paths(result, side, paths);
      erase_paths(merged_paths, paths);
      // This update becomes the merging one, which a later rewind can undo.
      for (const std::string& path : merged_paths) {
        merged_edits_.push_back(make_record_change(scope_, path, update.name));
        merged_edits_.back().add_obsolete_branches(branch.name());
      }
      // A revert stands if the update keeps a copy of the reverted edit, as a rewrite does.
      PathSet reverted_paths =
          comparison_.list_missing_paths(MergeSide::from_stored({old_tip}), side, paths);
      erase_paths(reverted_paths, comparison_.list_uncopied_paths(result, side, reverted_paths));
      erase_paths(paths, reverted_paths);
      erase_paths(paths, comparison_.list_missing_paths(side, result, paths));
      for (const std::string& path : paths) {
        locked_edits_.push_back(make_record_change(scope_, path, update.name));
        locked_edits_.back().add_unmerged_branches(branch.name());
      }
    });
  }
}

// A new branch that includes the deleted one's version brings that work back.
void LockCheck::record_reused_names(const UpdateList& updates) {
  std::map<std::string_view, CheckedUpdate*> creations;
  for (CheckedUpdate* checked : updates) {
    if (checked->refusal.empty() && checked->update.old_value.is_zero()) {
      creations.emplace(checked->update.name, checked);
    }
  }
  if (creations.empty()) {
    return;
  }
  PathSet paths;
  visit_edit_branches(context_.state, context_.repository.id, scope_,
                      [&](std::string_view path, std::string_view branch) {
                        if (creations.contains(branch)) {
                          paths.emplace(path);
                        }
                      });
  for (const EditBranch& branch :
       read_edit_branches(context_.state, context_.repository, scope_, paths)) {
    const auto creation = creations.find(branch.name);
    if (creation == creations.end() || !branch.is_deleted) {
      continue;
    }
    for (const std::string& path :
         branch.tip.is_zero() ? branch.paths
                              : comparison_.list_missing_paths(read_result(*creation->second),
                                                               branch.get_side(), branch.paths)) {
      merged_edits_.push_back(make_record_change(scope_, path, branch.name));
    }
  }
}

MergeSide LockCheck::read_result(CheckedUpdate& checked) const {
  const git::ObjectId& tip = checked.get_tip();
  const NewCommits new_commits(context_, {&checked}, "refs/heads/");
  return {{tip}, new_commits.list_stored_tips(tip), new_commits.list_unstored_members(tip)};
}

bool LockCheck::select_path(std::string_view path, bool is_directory) {
  const replication::RepositoryId repository_id = context_.repository.id;
  if (is_directory && (context_.needs_exact_lock_fence ||
                       has_lock_with_prefix(context_.state, repository_id, scope_,
                                            path.empty() ? "" : std::string(path) + '/'))) {
    return true;
  }
  const std::string folded_path = fold_name(path);
  path_hashes_.insert({LockFence::hash_path(path), LockFence::hash_path(folded_path)});
  if (!is_directory && find_lock(context_.state, repository_id, path, scope_)) {
    return true;
  }
  has_other_spelling_ |= has_lock_with_folded_prefix(context_.state, repository_id, scope_,
                                                     folded_path + (is_directory ? '/' : '\0'));
  return false;
}

LockRecord LockCheck::get_lock(std::string_view path) const {
  return *find_lock(context_.state, context_.repository.id, path, scope_);
}

PathSet LockCheck::list_own_paths(PathSet paths) const {
  std::erase_if(paths,
                [&](const std::string& path) { return get_lock(path).owner != context_.author; });
  return paths;
}

std::string LockCheck::describe_violation(std::string_view path) const {
  return fmt::format("{} is locked by {}, and you are {}", quote_text(path),
                     escape_text(get_lock(path).owner), escape_text(context_.author));
}

void LockCheck::add_to_command(replication::CommitPush& command) const {
  LockFence& fence = command.push.lock_fence;
  fence.last_checked_id = context_.state.get_last_id();
  fence.path_hashes.assign(path_hashes_.begin(), path_hashes_.end());
  if (fence.path_hashes.size() >
      (context_.needs_exact_lock_fence ? kMaxExactFenceHashCount : kMaxFenceHashCount)) {
    fence.path_hashes = {LockFence::hash_path("")};
  }
  std::ranges::sort(fence.path_hashes);
  command.details.mutable_locked_edits()->Assign(locked_edits_.begin(), locked_edits_.end());
  command.details.mutable_merged_edits()->Assign(merged_edits_.begin(), merged_edits_.end());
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
