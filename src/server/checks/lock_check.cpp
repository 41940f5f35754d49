#include "server/checks/lock_check.h"

#include <algorithm>

#include "replication/model/refs.h"
#include "server/checks/version_origins.h"
#include "util/text.h"

namespace weir::server {
namespace {

using replication::LockFence;
using replication::LockRecord;

// Past this the fence covers the whole tree, which keeps the log entry small.
constexpr size_t kMaxFenceHashCount = 50'000;

// Deleting a scope's branch and creating it again is an update like any other.
git::ObjectId find_previous_value(const PushContext& context, const replication::RefUpdate& update,
                                  bool is_scope_branch) {
  if (update.old_value.is_zero() && is_scope_branch) {
    if (const auto deletion =
            find_latest_ref_change(context.state, context.repository.id, update.name)) {
      return deletion->old_value;
    }
  }
  return update.old_value;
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
    return;
  }
  for (CheckedUpdate* checked : updates) {
    if (checked->refusal.empty()) {
      checked->refusal = check_net_change(*checked, new_commits);
    }
    if (checked->refusal.empty() && !own_edited_paths_.empty()) {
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

std::string LockCheck::check_net_change(const CheckedUpdate& checked,
                                        const NewCommits& new_commits) {
  const std::string scope_branch = get_scope_branch(context_.state, context_.repository, scope_);
  const bool is_scope_branch = checked.update.name == scope_branch;
  const git::ObjectId old_value = find_previous_value(context_, checked.update, is_scope_branch);
  // The log refuses an old value that is not stored.
  if (!context_.stored.has_commit(old_value)) {
    return "";
  }
  VersionMap versions;
  visit_edits(context_.objects, git::peel_to_tree(context_.objects, checked.get_tip()),
              {{git::peel_to_tree(context_.objects, old_value)}},
              std::bind_front(&LockCheck::select_path, this),
              [&](std::string_view path, const FileVersion& version) {
                if (record_edit(path)) {
                  versions.emplace(path, version);
                }
              });
  if (versions.empty()) {
    return "";
  }
  const VersionOrigins origins = find_version_origins(
      context_.stored, versions, new_commits.list_stored_tips(checked.get_tip()), old_value,
      is_scope_branch ? old_value : context_.find_tip(scope_branch));
  std::erase_if(versions, [&](const auto& entry) { return origins.merged.contains(entry.first); });
  PathsByOwner unmerged_paths;
  for (const std::string& path : origins.unmerged) {
    if (versions.contains(path)) {
      unmerged_paths[record_edit(path)->owner].insert(path);
    }
  }
  const VersionMap latest = find_latest_versions(context_, scope_, unmerged_paths);
  for (const auto& [path, version] : versions) {
    if (const auto match = latest.find(path); match == latest.end() || match->second != version) {
      return describe_violation(*record_edit(path));
    }
  }
  return "";
}

void LockCheck::record_locked_edits(const CheckedUpdate& checked, const NewCommits& new_commits) {
  const std::string scope_branch = get_scope_branch(context_.state, context_.repository, scope_);
  const git::ObjectId scope_tip = context_.find_tip(scope_branch);
  const git::ObjectId base =
      checked.update.old_value.is_zero() ? scope_tip : checked.update.old_value;
  if (!context_.stored.has_commit(base)) {
    return;
  }
  const bool is_scope_branch = checked.update.name == scope_branch;
  // A branch that only merges the scope's branch, or is behind it, has no edit of its own, and must
  // not replace the record of a branch that has one.
  const PathSet paths = is_scope_branch
                            ? own_edited_paths_
                            : list_own_edits(checked.get_tip(), {{base, scope_tip}}, new_commits);
  visit_edits(
      context_.objects, git::peel_to_tree(context_.objects, checked.get_tip()),
      {{git::peel_to_tree(context_.objects, base)}},
      [&](std::string_view path, bool is_directory) {
        return is_selected(paths, path, is_directory);
      },
      [&](std::string_view path, const FileVersion& /*version*/) {
        if (!is_scope_branch ||
            find_edit_branch(context_.state, context_.repository.id, scope_, path)) {
          proto::LockedEdit& edit = locked_edits_.emplace_back();
          edit.set_scope(scope_);
          edit.set_path(std::string(path));
          edit.set_branch(checked.update.name);
          edit.set_is_scope_branch(is_scope_branch);
        }
      });
}

PathSet LockCheck::list_own_edits(const git::ObjectId& tip, std::span<const git::ObjectId> excluded,
                                  const NewCommits& new_commits) const {
  std::vector<git::ObjectId> commits = new_commits.list_unstored_members(tip);
  for (const auto& commit :
       context_.stored.list_commits(new_commits.list_stored_tips(tip), excluded)) {
    commits.push_back(commit.id);
  }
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
  edited_own_lock_ids_.insert(lock->id);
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
