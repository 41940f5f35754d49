#include "server/locks/latest_edits.h"

#include <tbb/parallel_for.h>

#include <algorithm>
#include <map>
#include <mutex>

namespace weir::server {
namespace {

using DatedCommit = StoredHistory::DatedCommit;

struct Edit {
  size_t commit_index = 0;
  FileVersion version;
  std::vector<FileVersion> all_versions;  // Of every edit of the path, this one included.
};

// Returns the newest edit of each of `paths` in `commits`, which lists children before parents.
std::map<std::string, Edit> find_newest_edits(const StoredHistory& history, const PathSet& paths,
                                              const std::vector<DatedCommit>& commits) {
  const auto is_newer = [&](size_t left, size_t right) {
    return std::pair(commits[left].commit_time, right) >
           std::pair(commits[right].commit_time, left);
  };
  std::mutex mutex;
  std::map<std::string, Edit> edits;
  tbb::parallel_for(size_t{0}, commits.size(), [&](size_t index) {
    visit_commit_edits(
        history, commits[index].id,
        [&](std::string_view path, bool is_directory) {
          return is_selected(paths, path, is_directory);
        },
        [&](std::string_view path, const FileVersion& version) {
          const std::scoped_lock lock(mutex);
          const auto [edit, is_first] = edits.try_emplace(std::string(path));
          if (is_first || is_newer(index, edit->second.commit_index)) {
            edit->second.commit_index = index;
            edit->second.version = version;
          }
          edit->second.all_versions.push_back(version);
        });
  });
  return edits;
}

// Removes the paths that `bases` have edited after, and independently of, `missing_commit`. A copy
// of a version that precedes that commit among `missing_edits`, such as a submit makes, does not
// count.
void erase_superseded_paths(const StoredHistory& history, const DatedCommit& missing_commit,
                            const std::map<std::string, Edit>& missing_edits,
                            std::span<const git::ObjectId> bases, PathSet& paths) {
  std::vector<DatedCommit> commits = history.list_commits(bases, {{missing_commit.id}});
  std::erase_if(commits, [&](const DatedCommit& commit) {
    return commit.commit_time <= missing_commit.commit_time;
  });
  for (const auto& [path, edit] : find_newest_edits(history, paths, commits)) {
    const Edit& missing = missing_edits.at(path);
    if (std::ranges::any_of(edit.all_versions, [&](const FileVersion& version) {
          return version == missing.version ||
                 std::ranges::count(missing.all_versions, version) == 0;
        })) {
      paths.erase(path);
    }
  }
}

// Those of `paths` whose versions differ between two commits.
PathSet list_differing_paths(const StoredHistory& history, const PathSet& paths,
                             const git::ObjectId& tip, const git::ObjectId& base) {
  PathSet differing_paths;
  visit_edits(
      history, git::peel_to_tree(history, tip), {{git::peel_to_tree(history, base)}},
      [&](std::string_view path, bool is_directory) {
        return is_selected(paths, path, is_directory);
      },
      [&](std::string_view path, const FileVersion& /*version*/) {
        differing_paths.emplace(path);
      });
  return differing_paths;
}

}  // namespace

std::vector<MissingEdit> find_missing_edits(const StoredHistory& history, const PathSet& all_paths,
                                            const git::ObjectId& tip,
                                            std::span<const git::ObjectId> bases) {
  const PathSet paths =
      bases.empty() ? all_paths : list_differing_paths(history, all_paths, tip, bases.front());
  if (paths.empty()) {
    return {};
  }
  const std::vector<DatedCommit> commits = history.list_commits({{tip}}, bases);
  std::map<size_t, PathSet> paths_by_commit_index;
  const std::map<std::string, Edit> edits = find_newest_edits(history, paths, commits);
  for (const auto& [path, edit] : edits) {
    if (bases.empty() ||
        find_file(history, git::peel_to_tree(history, bases.front()), path) != edit.version) {
      paths_by_commit_index[edit.commit_index].insert(path);
    }
  }
  std::vector<MissingEdit> missing_edits;
  for (auto& [index, edited_paths] : paths_by_commit_index) {
    erase_superseded_paths(history, commits[index], edits, bases, edited_paths);
    for (const std::string& path : edited_paths) {
      missing_edits.push_back({path, commits[index].id});
    }
  }
  std::ranges::sort(missing_edits, {}, &MissingEdit::path);
  return missing_edits;
}

}  // namespace weir::server
