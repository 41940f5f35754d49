#include "server/checks/version_comparison.h"

#include <algorithm>
#include <functional>
#include <ranges>

namespace weir::server {
namespace {

// The paths of `versions` for which `other_versions` has the same version, or those for which not.
PathSet list_matches(const VersionMap& versions, const VersionMap& other_versions, bool is_equal) {
  PathSet paths;
  for (const auto& [path, version] : versions) {
    if (has_version(other_versions, path, version) == is_equal) {
      paths.insert(paths.end(), path);
    }
  }
  return paths;
}

}  // namespace

bool has_version(const VersionMap& versions, std::string_view path, const FileVersion& version) {
  const auto match = versions.find(path);
  return match != versions.end() && match->second == version;
}

// Like Git's recursive strategy: where the commits disagree, the version of their own merge bases
// is the unchanged one.
VersionMap VersionComparison::read_versions(CommitIds commits, PathSet paths) const {
  VersionMap versions;
  // The distinct versions of each path on which `commits`, their merge bases and so on disagree.
  std::vector<std::map<std::string, std::vector<FileVersion>>> levels;
  while (!paths.empty()) {
    auto& level = levels.emplace_back();
    for (const git::ObjectId& commit : commits) {
      VersionMap files;
      visit_edits(
          objects_, git::peel_to_tree(objects_, commit), {}, select_paths(paths),
          [&](std::string_view path, const FileVersion& version) { files.emplace(path, version); });
      for (const std::string& path : paths) {
        if (!std::ranges::count(level[path], files[path])) {
          level[path].push_back(files[path]);
        }
      }
    }
    std::erase_if(paths, [&](const std::string& path) {
      if (level[path].size() > 1) {
        return false;
      }
      versions[path] = commits.empty() ? std::nullopt : level[path].front();
      level.erase(path);
      return true;
    });
    if (!paths.empty()) {
      CommitIds bases = {commits.front()};
      for (const git::ObjectId& commit : commits | std::views::drop(1)) {
        bases = history_.list_merge_bases(bases, {{commit}});
      }
      commits = std::move(bases);
    }
  }
  for (auto& level : std::views::reverse(levels)) {
    for (auto& [path, changed_versions] : level) {
      if (const auto base = versions.extract(path)) {
        std::erase(changed_versions, base.mapped());
      }
      if (changed_versions.size() == 1) {
        versions[path] = changed_versions.front();
      }
    }
  }
  return versions;
}

PathSet VersionComparison::list_equal_paths(const CommitIds& commits,
                                            const CommitIds& other_commits,
                                            const PathSet& paths) const {
  // A diff skips the directories that are equal.
  if (commits.size() == 1 && other_commits.size() == 1) {
    PathSet equal_paths = paths;
    if (!paths.empty() && commits != other_commits) {
      erase_paths(equal_paths,
                  list_differing_paths(objects_, paths, commits.front(), other_commits.front()));
    }
    return equal_paths;
  }
  return list_matches(read_versions(commits, paths), read_versions(other_commits, paths),
                      /*is_equal=*/true);
}

PathSet VersionComparison::list_updated_paths(const CommitIds& old_commits,
                                              const CommitIds& new_commits,
                                              const PathSet& paths) const {
  return list_matches(read_versions(new_commits, paths), read_versions(old_commits, paths),
                      /*is_equal=*/false);
}

PathSet VersionComparison::list_missing_paths(const MergeSide& ours, const MergeSide& theirs,
                                              const PathSet& all_paths) const {
  if (all_paths.empty() || theirs.tips.empty()) {
    return {};
  }
  PathSet paths = ours.tips.empty() ? all_paths : PathSet();
  for (const git::ObjectId& tip : ours.tips) {
    paths.merge(list_differing_paths(objects_, all_paths, tip, theirs.tips.front()));
  }
  if (paths.empty()) {
    return paths;
  }
  const VersionMap our_versions = read_versions(ours.tips, paths);
  const VersionMap base_versions =
      read_versions(history_.list_merge_bases(ours.stored_tips, theirs.stored_tips), paths);
  VersionMap conflicting_versions;
  for (const auto& [path, version] : read_versions(theirs.tips, paths)) {
    if (has_version(our_versions, path, version) || has_version(base_versions, path, version)) {
      paths.erase(path);
    } else if (our_versions.contains(path) &&
               !has_version(base_versions, path, our_versions.at(path))) {
      conflicting_versions.emplace(path, version);
    }
  }
  VersionMap successors;
  for (const std::string& path : list_made_paths(ours, theirs, conflicting_versions)) {
    successors.emplace(path, our_versions.at(path));
    paths.erase(path);
  }
  paths.merge(list_made_paths(theirs, ours, successors));
  return paths;
}

PathSet VersionComparison::list_uncopied_paths(const MergeSide& ours, const MergeSide& theirs,
                                               const PathSet& paths) const {
  const VersionMap versions = read_versions(theirs.tips, paths);
  const PathSet copied_paths = list_made_paths(ours, theirs, versions);
  PathSet uncopied_paths;
  for (const auto& [path, version] : versions) {
    if (version && !copied_paths.contains(path)) {
      uncopied_paths.insert(path);
    }
  }
  if (uncopied_paths.empty()) {
    return uncopied_paths;
  }
  // The history index omits gitlinks and changes of the mode alone, so read the trees.
  for (const git::ObjectId& commit : history_.list_commits(ours.stored_tips, theirs.stored_tips)) {
    PathSet made_paths;
    visit_commit_edits(objects_, commit, select_paths(uncopied_paths),
                       [&](std::string_view path, const FileVersion& version) {
                         if (has_version(versions, path, version)) {
                           made_paths.emplace(path);
                         }
                       });
    erase_paths(uncopied_paths, made_paths);
    if (uncopied_paths.empty()) {
      break;
    }
  }
  return uncopied_paths;
}

PathSet VersionComparison::list_made_paths(const MergeSide& side, const MergeSide& other,
                                           const VersionMap& versions) const {
  std::vector<git::ObjectId> blobs;
  for (const auto& [path, version] : versions) {
    if (version) {
      blobs.push_back(version->id);
    }
  }
  PathSet paths;
  if (blobs.empty()) {
    return paths;
  }
  const auto add_path = [&](std::string_view path, const FileVersion& version) {
    if (version && has_version(versions, path, version)) {
      paths.emplace(path);
    }
  };
  history_.visit_added_blobs(history_.list_commits(side.stored_tips, other.stored_tips), blobs,
                             add_path);
  for (const git::ObjectId& commit : side.unstored_commits) {
    visit_commit_edits(objects_, commit, select_paths(versions), add_path);
  }
  return paths;
}

}  // namespace weir::server
