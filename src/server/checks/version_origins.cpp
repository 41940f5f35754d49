#include "server/checks/version_origins.h"

#include <absl/container/flat_hash_set.h>

#include <deque>

#include "replication/model/refs.h"

namespace weir::server {
namespace {

using replication::RefChangeRecord;

constexpr size_t kMaxOwnerChangeCount = 256;

using RefChanges = std::deque<RefChangeRecord>;  // Newest first.

// The changes that each owner of `paths` made.
std::map<std::string, RefChanges> list_branch_changes(const PushContext& context,
                                                      const std::string& scope,
                                                      const PathsByOwner& paths) {
  std::map<std::string, RefChanges> changes_by_owner;
  visit_ref_changes(context.state, context.repository.id, 0, [&](const RefChangeRecord& change) {
    if (paths.contains(change.author) && change.name.starts_with("refs/heads/") &&
        replication::get_lock_scope(context.rules, context.repository, change.name) == scope) {
      RefChanges& changes = changes_by_owner[change.author];
      changes.push_front(change);
      changes.resize(std::min(changes.size(), kMaxOwnerChangeCount));
    }
    return true;
  });
  return changes_by_owner;
}

// Adds to `versions` the newest version of each of `paths` that one owner's `changes` made.
void add_latest_versions(const PushContext& context, const std::string& scope,
                         const RefChanges& changes, PathSet paths, VersionMap& versions) {
  const std::string scope_branch = get_scope_branch(context.state, context.repository, scope);
  for (const RefChangeRecord& change : changes) {
    // What the owner merged from the scope's branch is not the owner's work.
    const git::ObjectId merged_tip =
        change.name == scope_branch ? change.old_value : context.find_tip(scope_branch);
    for (const auto& commit :
         context.stored.list_commits({{change.new_value}}, {{change.old_value, merged_tip}})) {
      visit_commit_edits(
          context.stored, commit.id,
          [&](std::string_view path, bool is_directory) {
            return is_selected(paths, path, is_directory);
          },
          [&](std::string_view path, const FileVersion& version) {
            versions.emplace(path, version);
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
      add_latest_versions(context, scope, changes, paths.at(owner), versions);
    }
  }
  return versions;
}

}  // namespace weir::server
