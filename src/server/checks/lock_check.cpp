#include "server/checks/lock_check.h"

#include <algorithm>
#include <utility>

#include "replication/model/refs.h"
#include "server/checks/version_origins.h"
#include "util/text.h"

namespace weir::server {
namespace {

using replication::LockFence;
using replication::LockRecord;

// Past this the fence covers the whole tree, which keeps the log entry small.
constexpr size_t kMaxFenceHashCount = 50'000;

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

void LockCheck::check_updates(std::span<CheckedUpdate> updates) {
  std::map<std::string, UpdateList> branches_by_scope;
  UpdateList other_refs;
  for (CheckedUpdate* checked : list_open_updates(updates)) {
    const std::string scope =
        replication::get_lock_scope(context_.rules, context_.repository, checked->update.name);
    (checked->is_branch() ? branches_by_scope[scope] : other_refs).push_back(checked);
  }
  absl::flat_hash_set<git::ObjectId> accepted_tips;
  for (const auto& [scope, branches] : branches_by_scope) {
    check_scope(scope, branches, /*are_branches=*/true);
    for (const CheckedUpdate* branch : branches) {
      if (branch->refusal.empty()) {
        accepted_tips.insert(branch->get_tip());
      }
    }
  }
  // Such as the tag of a release whose branch has a scope of its own.
  std::erase_if(other_refs, [&](const CheckedUpdate* checked) {
    return accepted_tips.contains(checked->get_tip());
  });
  if (!other_refs.empty()) {
    check_scope("", other_refs, /*are_branches=*/false);
  }
}

void LockCheck::check_scope(const std::string& scope, const UpdateList& updates,
                            bool are_branches) {
  scope_ = scope;
  scopes_.insert(scope);
  own_edited_paths_.clear();
  if (!select_path("", /*is_directory=*/true)) {
    return;
  }
  NewCommits new_commits(context_, updates, are_branches ? "refs/heads/" : "refs/");
  new_commits.refuse_violations([&](const git::ObjectId& id) { return check_commit(id); });
  if (!are_branches) {
    mark_edited_locks(own_edited_paths_);
    return;
  }
  for (CheckedUpdate* checked : updates) {
    if (checked->refusal.empty()) {
      checked->refusal = check_net_change(*checked, new_commits);
    }
    if (checked->refusal.empty()) {
      record_locked_edits(*checked, new_commits);
    }
  }
}

std::string LockCheck::check_commit(const git::ObjectId& commit) {
  std::string refusal;
  visit_commit_edits(context_.objects, commit, std::bind_front(&LockCheck::select_path, this),
                     [&](std::string_view path, const FileVersion& /*version*/) {
                       const std::optional<LockRecord> lock = record_edit(path);
                       if (lock && refusal.empty()) {
                         refusal = describe_violation(*lock);
                       }
                     });
  return refusal;
}

std::string LockCheck::check_net_change(const CheckedUpdate& checked, NewCommits& new_commits) {
  const std::string scope_branch = get_scope_branch(context_.state, context_.repository, scope_);
  const bool is_scope_branch = checked.update.name == scope_branch;
  const git::ObjectId old_value =
      find_previous_value(context_, checked, is_scope_branch, new_commits);
  // The log refuses an old value that is not stored.
  if (!context_.stored.has_commit(old_value)) {
    return "";
  }
  const git::ObjectId scope_tip = is_scope_branch ? old_value : context_.find_tip(scope_branch);
  const git::ObjectId old_tree = git::peel_to_tree(context_.objects, old_value);
  const std::vector<git::ObjectId> tips = new_commits.list_stored_tips(checked.get_tip());
  VersionLists candidates =
      list_foreign_versions(context_.stored.list_commits(tips, {{old_value, scope_tip}}));
  VersionMap versions;
  visit_edits(context_.objects, git::peel_to_tree(context_.objects, checked.get_tip()),
              {{old_tree}}, std::bind_front(&LockCheck::select_path, this),
              [&](std::string_view path, const FileVersion& version) {
                if (record_edit(path)) {
                  versions.emplace(path, version);
                }
              });
  if (versions.empty()) {
    return check_discarded_versions(checked, candidates);
  }
  const VersionOrigins origins =
      find_version_origins(context_.stored, versions, tips, old_value, scope_tip);
  VersionMap replaced_versions;
  for (const std::string& path : origins.merged) {
    replaced_versions.emplace(path, find_file(context_.objects, old_tree, path));
    versions.erase(path);
  }
  PathsByOwner unmerged_paths;
  for (const std::string& path : origins.unmerged) {
    if (versions.contains(path)) {
      unmerged_paths[record_edit(path)->owner].insert(path);
    }
  }
  const LatestVersions latest = find_latest_versions(context_, scope_, unmerged_paths);
  for (const auto& [path, version] : versions) {
    if (const auto match = latest.find(path);
        match == latest.end() || match->second.version != version) {
      return describe_violation(*record_edit(path));
    }
  }
  for (const std::string& path :
       find_version_origins(context_.stored, replaced_versions, {{old_value}}, scope_tip, scope_tip)
           .unmerged) {
    candidates[path].push_back({old_value, replaced_versions.at(path)});
  }
  return check_discarded_versions(checked, candidates);
}

std::string LockCheck::check_discarded_versions(const CheckedUpdate& checked,
                                                const VersionLists& candidates) {
  const auto describe_discard = [&](const std::string& path) {
    return describe_violation(*record_edit(path)) +
           "; the push would discard the owner's latest version";
  };
  PathsByOwner paths;
  for (const auto& [path, versions] : candidates) {
    const FileVersion new_version = find_version(checked.get_tip(), path);
    if (std::cmp_equal(std::ranges::count(versions, new_version, &UnmergedVersion::version),
                       versions.size())) {
      continue;
    }
    if (discards_recorded_edit(path, versions, new_version)) {
      return describe_discard(path);
    }
    paths[record_edit(path)->owner].insert(path);
  }
  // The branch of the latest version may have been deleted.
  for (const auto& [path, latest] : find_latest_versions(context_, scope_, paths)) {
    if (latest.change_id > record_edit(path)->id &&
        latest.version != find_version(checked.get_tip(), path) &&
        std::ranges::count(candidates.at(path), latest.version, &UnmergedVersion::version) > 0) {
      return describe_discard(path);
    }
  }
  return "";
}

bool LockCheck::discards_recorded_edit(std::string_view path,
                                       std::span<const UnmergedVersion> versions,
                                       const FileVersion& new_version) const {
  const auto is_discarded = [&](const std::string& branch) {
    const git::ObjectId tip = context_.find_tip(branch);
    if (tip.is_zero()) {
      return false;
    }
    const auto is_successor = [&](const UnmergedVersion& other) {
      return other.version == new_version &&
             !context_.stored.list_commits({{other.commit}}, {{tip}}).empty();
    };
    const FileVersion version = find_version(tip, path);
    return version != new_version &&
           std::ranges::count(versions, version, &UnmergedVersion::version) > 0 &&
           std::ranges::none_of(versions, is_successor);
  };
  return std::ranges::any_of(
      list_edit_branches(context_.state, context_.repository.id, scope_, path), is_discarded);
}

LockCheck::VersionLists LockCheck::list_foreign_versions(
    std::span<const StoredHistory::DatedCommit> commits) {
  VersionLists versions;
  for (const StoredHistory::DatedCommit& commit : commits) {
    visit_commit_edits(context_.objects, commit.id, std::bind_front(&LockCheck::select_path, this),
                       [&](std::string_view path, const FileVersion& version) {
                         if (record_edit(path)) {
                           versions[std::string(path)].push_back({commit.id, version});
                         }
                       });
  }
  return versions;
}

void LockCheck::record_locked_edits(const CheckedUpdate& checked, const NewCommits& new_commits) {
  const std::string scope_branch = get_scope_branch(context_.state, context_.repository, scope_);
  const bool is_scope_branch = checked.update.name == scope_branch;
  const git::ObjectId scope_tip = context_.find_tip(scope_branch);
  const git::ObjectId base =
      checked.update.old_value.is_zero() ? scope_tip : checked.update.old_value;
  // A new branch may copy commits that are published, and that no check has read.
  if (checked.update.old_value.is_zero() && context_.stored.has_commit(scope_tip) &&
      !context_.stored.list_commits(new_commits.list_stored_tips(checked.get_tip()), {{scope_tip}})
           .empty()) {
    visit_edits(context_.objects, git::peel_to_tree(context_.objects, checked.get_tip()),
                {{git::peel_to_tree(context_.objects, scope_tip)}},
                std::bind_front(&LockCheck::select_path, this),
                [&](std::string_view path, const FileVersion& /*version*/) { record_edit(path); });
  }
  if (own_edited_paths_.empty()) {
    return;
  }
  // A branch that only merges the scope's branch, or is behind it, has no edit of its own.
  const PathSet paths =
      list_own_edits(list_commits(checked.get_tip(), {{base, scope_tip}}, new_commits));
  mark_edited_locks(paths);
  // A merge that keeps the branch's own version changes nothing from `base`.
  PathSet changed_paths;
  for (const git::ObjectId& other : {base, scope_tip}) {
    if (context_.stored.has_commit(other)) {
      changed_paths.merge(list_differing_paths(context_.objects, paths, checked.get_tip(), other));
    }
  }
  const size_t first_index = locked_edits_.size();
  for (const std::string& path : changed_paths) {
    if (!is_scope_branch ||
        !list_edit_branches(context_.state, context_.repository.id, scope_, path).empty()) {
      proto::LockedEdit& edit = locked_edits_.emplace_back();
      edit.set_scope(scope_);
      edit.set_path(path);
      edit.set_branch(checked.update.name);
      edit.set_is_scope_branch(is_scope_branch);
    }
  }
  add_obsolete_branches(checked, new_commits, std::span(locked_edits_).subspan(first_index));
}

// A record ends when its edit reaches the scope's branch, or when the owner pushes an independent
// one. A copy, an older version and a descendant on another branch all leave it.
void LockCheck::add_obsolete_branches(const CheckedUpdate& checked, const NewCommits& new_commits,
                                      std::span<proto::LockedEdit> edits) const {
  std::map<std::string, std::vector<proto::LockedEdit*>> edits_by_branch;
  for (proto::LockedEdit& edit : edits) {
    for (const std::string& branch :
         list_edit_branches(context_.state, context_.repository.id, scope_, edit.path())) {
      edits_by_branch[branch].push_back(&edit);
    }
  }
  edits_by_branch.erase(checked.update.name);
  const git::ObjectId& tip = checked.get_tip();
  const git::ObjectId scope_tip =
      context_.find_tip(get_scope_branch(context_.state, context_.repository, scope_));
  for (const auto& [branch, branch_edits] : edits_by_branch) {
    const git::ObjectId other_tip = context_.find_tip(branch);
    std::vector<git::ObjectId> reached = new_commits.list_stored_tips(tip);
    reached.push_back(scope_tip);
    const PathSet lacked = list_own_edits(list_commits(other_tip, reached, new_commits));
    const PathSet added = list_own_edits(list_commits(tip, {{other_tip, scope_tip}}, new_commits));
    for (proto::LockedEdit* edit : branch_edits) {
      const std::string& path = edit->path();
      const bool has_other_edit =
          lacked.contains(path) && find_version(other_tip, path) != find_version(tip, path);
      if (other_tip.is_zero() ||
          (has_other_edit ? added.contains(path) : edit->is_scope_branch())) {
        edit->add_obsolete_branches(branch);
      }
    }
  }
}

PathSet LockCheck::list_own_edits(std::span<const git::ObjectId> commits) const {
  PathSet paths;
  for (const git::ObjectId& commit : commits) {
    visit_commit_edits(
        context_.objects, commit,
        [&](std::string_view path, bool is_directory) {
          return is_selected(own_edited_paths_, path, is_directory);
        },
        [&](std::string_view path, const FileVersion& /*version*/) { paths.emplace(path); });
  }
  return paths;
}

std::vector<git::ObjectId> LockCheck::list_commits(const git::ObjectId& tip,
                                                   std::span<const git::ObjectId> excluded,
                                                   const NewCommits& new_commits) const {
  std::vector<git::ObjectId> commits = new_commits.list_unstored_members(tip);
  for (const auto& commit :
       context_.stored.list_commits(new_commits.list_stored_tips(tip), excluded)) {
    commits.push_back(commit.id);
  }
  return commits;
}

FileVersion LockCheck::find_version(const git::ObjectId& commit, std::string_view path) const {
  return find_file(context_.objects, git::peel_to_tree(context_.objects, commit), path);
}

void LockCheck::mark_edited_locks(const PathSet& paths) {
  for (const std::string& path : paths) {
    edited_own_lock_ids_.insert(
        find_lock(context_.state, context_.repository.id, path, scope_)->id);
  }
}

bool LockCheck::select_path(std::string_view path, bool is_directory) {
  const replication::RepositoryId repository_id = context_.repository.id;
  if (is_directory && has_lock_with_prefix(context_.state, repository_id, scope_,
                                           path.empty() ? "" : std::string(path) + '/')) {
    return true;
  }
  path_hashes_.insert(LockFence::hash_path(path));
  return !is_directory && find_lock(context_.state, repository_id, path, scope_);
}

std::optional<LockRecord> LockCheck::record_edit(std::string_view path) {
  std::optional<LockRecord> lock = find_lock(context_.state, context_.repository.id, path, scope_);
  if (lock->owner != context_.author) {
    return lock;
  }
  own_edited_paths_.emplace(path);
  return std::nullopt;
}

std::string LockCheck::describe_violation(const LockRecord& lock) const {
  return fmt::format("{} is locked by {}, and you are {}", quote_text(lock.path),
                     escape_text(lock.owner), escape_text(context_.author));
}

void LockCheck::add_to_command(replication::CommitPush& command) const {
  LockFence& fence = command.push.lock_fence;
  fence.last_checked_id = context_.state.get_last_id();
  fence.path_hashes.assign(path_hashes_.begin(), path_hashes_.end());
  if (fence.path_hashes.size() > kMaxFenceHashCount) {
    fence.path_hashes = {LockFence::hash_path("")};
  }
  std::ranges::sort(fence.path_hashes);
  command.details.mutable_locked_edits()->Assign(locked_edits_.begin(), locked_edits_.end());
}

std::vector<uint64_t> LockCheck::list_released_locks(const ParsedPushOptions& options) const {
  std::set<uint64_t> ids =
      options.unlocks_edited_files ? edited_own_lock_ids_ : std::set<uint64_t>();
  for (const std::string& scope : scopes_.empty() ? std::set<std::string>{""} : scopes_) {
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
