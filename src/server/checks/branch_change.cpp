#include "server/checks/branch_change.h"

#include "replication/model/refs.h"

namespace weir::server {
namespace {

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

}  // namespace

BranchChange BranchChangeReader::read_branch_change(const CheckedUpdate& checked,
                                                    NewCommits& new_commits) {
  const std::string trunk_name =
      get_scope_branch(context_.state, context_.repository, locks_.get_scope());
  const git::ObjectId& tip = checked.get_tip();
  const auto list_if_stored = [&](const git::ObjectId& id) {
    return context_.stored.has_commit(id) ? CommitIds{id} : CommitIds();
  };
  BranchChange change{.name = checked.update.name, .is_trunk = checked.update.name == trunk_name};
  change.old_tips = list_if_stored(
      find_previous_value(context_, checked, change.is_trunk || locks_.lacks_trunk(), new_commits));
  const CommitIds trunk_tips = list_if_stored(context_.find_tip(trunk_name));
  change.trunk =
      MergeSide::from_stored(trunk_tips.empty() && change.is_trunk ? change.old_tips : trunk_tips);
  change.result = {
      {tip}, new_commits.list_stored_tips(tip), new_commits.list_unstored_members(tip)};

  change.changed_paths = locks_.list_changed_paths({tip}, change.old_tips);
  if (!change.is_trunk) {
    compare_with_trunk(change, /*is_creation=*/checked.update.old_value.is_zero());
  }

  const CommitIds gained_commits =
      concatenate(change.result.unstored_commits,
                  context_.stored.list_commits(change.result.stored_tips,
                                               concatenate(change.old_tips, change.trunk.tips)));
  for (const git::ObjectId& commit : gained_commits) {
    for (const auto& [path, version] : locks_.read_edits(commit)) {
      change.edited_paths.insert(path);
    }
  }
  const VersionMap versions =
      comparison_.read_versions({tip}, intersect_paths(change.changed_paths, change.edited_paths));
  for (const git::ObjectId& commit : gained_commits) {
    for (const auto& [path, version] : locks_.read_edits(commit)) {
      if (has_version(versions, path, version)) {
        change.made_paths.insert(path);
      }
    }
  }
  return change;
}

void BranchChangeReader::compare_with_trunk(BranchChange& change, bool is_creation) {
  const CommitIds old_bases = context_.stored.list_merge_bases(change.old_tips, change.trunk.tips);
  const CommitIds new_bases =
      context_.stored.list_merge_bases(change.result.stored_tips, change.trunk.tips);
  if (is_creation) {
    change.copied_paths = comparison_.list_missing_paths(
        change.trunk, change.result, locks_.list_changed_paths(change.result.tips, new_bases));
  }
  const bool stays_on_trunk = old_bases == change.old_tips && new_bases == change.result.tips;
  change.dropped_paths =
      stays_on_trunk ? change.changed_paths : locks_.list_changed_paths(new_bases, old_bases);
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

PathSet BranchChangeReader::list_tracked_paths(const CheckedUpdate& checked,
                                               const git::ObjectId& old_tip,
                                               const PathSet& changed_paths) {
  const std::string trunk_name =
      get_scope_branch(context_.state, context_.repository, locks_.get_scope());
  const git::ObjectId trunk_tip = context_.find_tip(trunk_name);
  if (checked.update.name == trunk_name || locks_.lacks_trunk() ||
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

git::ObjectId find_last_value(const PushContext& context, const replication::RefUpdate& update) {
  const auto deletion =
      update.old_value.is_zero()
          ? find_latest_ref_change(context.state, context.repository.id, update.name)
          : std::nullopt;
  return deletion ? deletion->old_value : update.old_value;
}

CommitIds concatenate(CommitIds commits, const CommitIds& other_commits) {
  commits.insert(commits.end(), other_commits.begin(), other_commits.end());
  return commits;
}

}  // namespace weir::server
