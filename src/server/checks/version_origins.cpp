#include "server/checks/version_origins.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <deque>
#include <iterator>
#include <ranges>
#include <utility>

#include "git/tree_diff.h"
#include "replication/model/refs.h"

namespace weir::server {
namespace {

using replication::RefChangeRecord;

constexpr size_t kMaxOwnerChangeCount = 256;

struct OwnerChange {
  uint64_t id = 0;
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
      changes.push_front({change.id, change.old_value, change.new_value,
                          is_scope_branch ? zero : scope_tip.value_or(zero)});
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
// may have discarded the edit itself. A later change may have replaced that version by the one of
// the scope's branch, which adds no edit.
void add_latest_versions(const StoredHistory& history, const OwnerChanges& changes, PathSet paths,
                         LatestVersions& versions) {
  struct Replacement {
    FileVersion old_version;
    LatestVersion result;
  };
  std::map<std::string, std::vector<Replacement>> replacements;  // Newest first.
  const auto select = [&](std::string_view path, bool is_directory) {
    return is_selected(paths, path, is_directory);
  };
  for (const OwnerChange& change : changes) {
    const git::ObjectId tree = git::peel_to_tree(history, change.new_value);
    const auto add_version = [&](std::string_view edited_path, const FileVersion& /*version*/) {
      const std::string path(edited_path);
      LatestVersion& latest = versions[path] = {find_file(history, tree, path), change.id};
      for (const Replacement& replacement : std::views::reverse(replacements[path])) {
        latest = replacement.old_version == latest.version ? replacement.result : latest;
      }
      paths.erase(path);
    };
    // What the owner merged from the scope's branch is not the owner's work.
    auto commits =
        history.list_commits({{change.new_value}}, {{change.old_value, change.scope_tip}});
    std::ranges::copy(
        history.list_commits({{change.old_value}}, {{change.new_value, change.scope_tip}}),
        std::back_inserter(commits));
    for (const auto& commit : commits) {
      visit_commit_edits(history, commit.id, select, add_version);
      if (paths.empty()) {
        return;
      }
    }
    if (!change.old_value.is_zero()) {
      const git::ObjectId old_tree = git::peel_to_tree(history, change.old_value);
      visit_edits(history, tree, {{old_tree}}, select,
                  [&](std::string_view path, const FileVersion& version) {
                    replacements[std::string(path)].push_back(
                        {find_file(history, old_tree, path), {version, change.id}});
                  });
    }
  }
}

}  // namespace

VersionOrigins find_version_origins(const StoredHistory& history, const VersionMap& versions,
                                    std::span<const git::ObjectId> tips,
                                    const git::ObjectId& old_value,
                                    const git::ObjectId& scope_tip) {
  if (versions.empty()) {
    return {};
  }
  absl::flat_hash_set<git::ObjectId> unmerged_ids;
  for (const auto& commit : history.list_commits(tips, {{old_value, scope_tip}})) {
    unmerged_ids.insert(commit.id);
  }
  const auto commits = history.list_commits(tips, {{old_value}});
  VersionOrigins origins;
  PathSet pending_paths;
  std::vector<git::ObjectId> blobs;
  for (const auto& [path, version] : versions) {
    pending_paths.insert(pending_paths.end(), path);
    if (version) {
      blobs.push_back(version->id);
    }
  }
  const auto add_origin = [&](bool is_merged, std::string_view path, const FileVersion& version) {
    if (const auto match = versions.find(path);
        match != versions.end() && match->second == version) {
      (is_merged ? origins.merged : origins.unmerged).emplace(path);
      if (is_merged) {
        pending_paths.erase(match->first);
      }
    }
  };

  // The branch may gain days of the scope's commits. The index explains most versions without them.
  std::vector<git::ObjectId> merged_ids;
  for (const auto& commit : commits) {
    if (!unmerged_ids.contains(commit.id)) {
      merged_ids.push_back(commit.id);
    }
  }
  history.visit_added_blobs(merged_ids, blobs, std::bind_front(add_origin, /*is_merged=*/true));
  for (const auto& commit : commits) {
    if (pending_paths.empty()) {
      break;
    }
    visit_commit_edits(
        history, commit.id,
        [&](std::string_view path, bool is_directory) {
          return is_selected(pending_paths, path, is_directory);
        },
        std::bind_front(add_origin, !unmerged_ids.contains(commit.id)));
  }
  return origins;
}

LatestVersions find_latest_versions(const PushContext& context, const std::string& scope,
                                    const PathsByOwner& paths) {
  LatestVersions versions;
  if (!paths.empty()) {
    for (const auto& [owner, changes] : list_branch_changes(context, scope, paths)) {
      add_latest_versions(context.stored, changes, paths.at(owner), versions);
    }
  }
  return versions;
}

}  // namespace weir::server
