#include "server/checks/edit_branch_recorder.h"

#include <map>

#include "replication/model/merged_branches.h"
#include "replication/model/refs.h"
#include "util/outage.h"

namespace weir::server {
namespace {

bool drops_commits(const PushContext& context, const git::ObjectId& old_tip,
                   const MergeSide& result) {
  return !context.stored.list_commits({{old_tip}}, result.stored_tips).empty();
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

}  // namespace

PathSet EditBranchRecorder::list_kept_paths(const BranchChange& change,
                                            const EditBranch& branch) const {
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

void EditBranchRecorder::record_locked_edits(const BranchChange& change) {
  PathSet paths = locks_.list_own_paths(unite_paths({change.changed_paths, change.edited_paths}));
  if (!change.is_trunk) {
    paths = comparison_.list_missing_paths(change.trunk, change.result, paths);
  }
  std::map<std::string, proto::LockedEdit> edits;
  for (const EditBranch& branch :
       read_edit_branches(context_.state, context_.repository, locks_.get_scope(), paths)) {
    const PathSet kept_paths = list_kept_paths(change, branch);
    for (const std::string& path : branch.paths) {
      proto::LockedEdit& edit = edits[path];
      if (!kept_paths.contains(path)) {
        edit.add_obsolete_branches(branch.name);
      }
    }
  }
  if (!change.is_trunk) {
    for (const EditBranch& branch :
         read_edit_branches(context_.state, context_.repository, locks_.get_scope(),
                            locks_.list_own_paths(change.copied_paths))) {
      if (!branch.tip.is_zero()) {
        paths.merge(comparison_.list_equal_paths(change.result.tips, {branch.tip}, branch.paths));
      }
    }
    for (const std::string& path : paths) {
      edits.try_emplace(path);
    }
  }
  for (auto& [path, edit] : edits) {
    edit.set_scope(locks_.get_scope());
    edit.set_path(path);
    edit.set_branch(change.name);
    edit.set_is_scope_branch(change.is_trunk);
    locked_edits_.push_back(std::move(edit));
  }
}

void EditBranchRecorder::record_merged_edits(CheckedUpdate& checked) {
  const replication::State& state = context_.state;
  const replication::RefUpdate& update = checked.update;
  if (locks_.lacks_trunk() ||
      update.name != get_scope_branch(state, context_.repository, locks_.get_scope()) ||
      !may_have_edit_branches(state, context_.repository.id, locks_.get_scope(), "") ||
      !context_.stored.has_commit(update.old_value)) {
    return;
  }
  const git::ObjectId& tip = checked.get_tip();
  PathSet paths;
  visit_edits(
      context_.objects, git::peel_to_tree(context_.objects, tip),
      {{git::peel_to_tree(context_.objects, update.old_value)}},
      [&](std::string_view path, bool is_directory) {
        return may_have_edit_branches(state, context_.repository.id, locks_.get_scope(),
                                      std::string(path) + (is_directory ? "/" : ""));
      },
      [&](std::string_view path, const FileVersion& /*version*/) { paths.emplace(path); });
  const std::vector<EditBranch> branches =
      read_edit_branches(state, context_.repository, locks_.get_scope(), paths);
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
        merged_edits_.push_back(make_record_change(locks_.get_scope(), path, update.name));
        merged_edits_.back().add_obsolete_branches(branch.name);
      }
    }
  }
}

// A branch that has another version by now holds other work, or has been recorded again. One that
// lacks the trunk's new version has been superseded. Versions alone do not show that a merge was
// undone: after a squash, a revert lacks the branch's version, and a later edit includes it.
void EditBranchRecorder::record_unmerged_edits(CheckedUpdate& checked) {
  const replication::State& state = context_.state;
  const replication::RefUpdate& update = checked.update;
  if (!has_merged_branches(state, context_.repository.id) || context_.submit_base ||
      locks_.lacks_trunk() ||
      update.name != get_scope_branch(state, context_.repository, locks_.get_scope())) {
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
       list_merged_branches(state, context_.repository.id, locks_.get_scope())) {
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
        merged_edits_.push_back(make_record_change(locks_.get_scope(), path, update.name));
        merged_edits_.back().add_obsolete_branches(branch.name());
      }
      // A revert stands if the update keeps a copy of the reverted edit, as a rewrite does.
      PathSet reverted_paths =
          comparison_.list_missing_paths(MergeSide::from_stored({old_tip}), side, paths);
      erase_paths(reverted_paths, comparison_.list_uncopied_paths(result, side, reverted_paths));
      erase_paths(paths, reverted_paths);
      erase_paths(paths, comparison_.list_missing_paths(side, result, paths));
      for (const std::string& path : paths) {
        locked_edits_.push_back(make_record_change(locks_.get_scope(), path, update.name));
        locked_edits_.back().add_unmerged_branches(branch.name());
      }
    });
  }
}

// A new branch that includes the deleted one's version brings that work back.
void EditBranchRecorder::record_reused_names(const UpdateList& updates) {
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
  visit_edit_branches(context_.state, context_.repository.id, locks_.get_scope(),
                      [&](std::string_view path, std::string_view branch) {
                        if (creations.contains(branch)) {
                          paths.emplace(path);
                        }
                      });
  for (const EditBranch& branch :
       read_edit_branches(context_.state, context_.repository, locks_.get_scope(), paths)) {
    const auto creation = creations.find(branch.name);
    if (creation == creations.end() || !branch.is_deleted) {
      continue;
    }
    for (const std::string& path :
         branch.tip.is_zero() ? branch.paths
                              : comparison_.list_missing_paths(read_result(*creation->second),
                                                               branch.get_side(), branch.paths)) {
      merged_edits_.push_back(make_record_change(locks_.get_scope(), path, branch.name));
    }
  }
}

MergeSide EditBranchRecorder::read_result(CheckedUpdate& checked) const {
  const git::ObjectId& tip = checked.get_tip();
  const NewCommits new_commits(context_, {&checked}, "refs/heads/");
  return {{tip}, new_commits.list_stored_tips(tip), new_commits.list_unstored_members(tip)};
}

void EditBranchRecorder::add_to_command(replication::CommitPush& command) const {
  command.details.mutable_locked_edits()->Assign(locked_edits_.begin(), locked_edits_.end());
  command.details.mutable_merged_edits()->Assign(merged_edits_.begin(), merged_edits_.end());
}

}  // namespace weir::server
