#include "server/checks/version_origins.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <deque>
#include <iterator>
#include <utility>

#include "git/tree_diff.h"
#include "replication/model/refs.h"

namespace weir::server {
namespace {

using replication::RefChangeRecord;

constexpr size_t kMaxOwnerChangeCount = 256;

struct OwnerChange {
  git::ObjectId old_value;
  git::ObjectId new_value;
  // The value of the scope's branch when the change was made. Zero for a change of that branch.
  git::ObjectId scope_tip;
};

using OwnerChanges = std::deque<OwnerChange>;  // Newest first.

// The changes that each owner of `paths` made, except deletions.
std::map<std::string, OwnerChanges> list_branch_changes(const PushContext& context,
                                                        const std::string& scope,
                                                        const PathsByOwner& paths) {
  const std::string scope_branch = get_scope_branch(context.state, context.repository, scope);
  std::optional<git::ObjectId> scope_tip;  // Unknown until that branch's first change.
  std::map<std::string, OwnerChanges> changes_by_owner;
  const auto set_first_scope_tip = [&](const git::ObjectId& tip) {
    for (auto& [owner, changes] : changes_by_owner) {
      for (OwnerChange& change : changes) {
        change.scope_tip = tip;
      }
    }
  };
  const git::ObjectId zero(context.repository.hash_algorithm);
  visit_ref_changes(context.state, context.repository.id, 0, [&](const RefChangeRecord& change) {
    const bool is_scope_branch = change.name == scope_branch;
    if (is_scope_branch && !std::exchange(scope_tip, change.new_value)) {
      set_first_scope_tip(change.old_value);
    }
    if (paths.contains(change.author) && change.name.starts_with("refs/heads/") &&
        !change.new_value.is_zero() &&
        replication::get_lock_scope(context.rules, context.repository, change.name) == scope) {
      OwnerChanges& changes = changes_by_owner[change.author];
      changes.push_front(
          {change.old_value, change.new_value, is_scope_branch ? zero : scope_tip.value_or(zero)});
      changes.resize(std::min(changes.size(), kMaxOwnerChangeCount));
    }
    return true;
  });
  if (!scope_tip) {
    set_first_scope_tip(context.find_tip(scope_branch));
  }
  return changes_by_owner;
}

// For each of `paths`, finds the newest of one owner's `changes` that adds or drops an edit of it,
// and adds to `versions` the version that this change left on its branch. A merge or a force-push
// may have discarded the edit itself.
void add_latest_versions(const StoredHistory& history, const OwnerChanges& changes, PathSet paths,
                         VersionMap& versions) {
  for (const OwnerChange& change : changes) {
    // What the owner merged from the scope's branch is not the owner's work.
    auto commits =
        history.list_commits({{change.new_value}}, {{change.old_value, change.scope_tip}});
    std::ranges::copy(
        history.list_commits({{change.old_value}}, {{change.new_value, change.scope_tip}}),
        std::back_inserter(commits));
    for (const auto& commit : commits) {
      visit_commit_edits(
          history, commit.id,
          [&](std::string_view path, bool is_directory) {
            return is_selected(paths, path, is_directory);
          },
          [&](std::string_view path, const FileVersion& /*version*/) {
            const git::ObjectId tree = git::peel_to_tree(history, change.new_value);
            versions.emplace(path, find_file(history, tree, path));
            paths.erase(std::string(path));
          });
      if (paths.empty()) {
        return;
      }
    }
  }
}

}  // namespace

VersionOrigins find_version_origins(const StoredHistory& history, const VersionMap& versions,
                                    std::span<const git::ObjectId> tips,
                                    const git::ObjectId& old_value,
                                    const git::ObjectId& scope_tip) {
  absl::flat_hash_set<git::ObjectId> unmerged_ids;
  for (const auto& commit : history.list_commits(tips, {{old_value, scope_tip}})) {
    unmerged_ids.insert(commit.id);
  }
  VersionOrigins origins;
  for (const auto& commit : history.list_commits(tips, {{old_value}})) {
    if (origins.merged.size() == versions.size()) {
      break;
    }
    visit_commit_edits(
        history, commit.id,
        [&](std::string_view path, bool is_directory) {
          return is_selected(versions, path, is_directory);
        },
        [&](std::string_view path, const FileVersion& version) {
          if (versions.find(path)->second == version) {
            (unmerged_ids.contains(commit.id) ? origins.unmerged : origins.merged).emplace(path);
          }
        });
  }
  return origins;
}

VersionMap find_latest_versions(const PushContext& context, const std::string& scope,
                                const PathsByOwner& paths) {
  VersionMap versions;
  if (!paths.empty()) {
    for (const auto& [owner, changes] : list_branch_changes(context, scope, paths)) {
      add_latest_versions(context.stored, changes, paths.at(owner), versions);
    }
  }
  return versions;
}

}  // namespace weir::server
