#include "server/locks/latest_edits.h"

#include <tbb/parallel_for.h>

#include <algorithm>
#include <limits>
#include <map>
#include <mutex>

namespace weir::server {
namespace {

using DatedCommit = StoredHistory::DatedCommit;

struct Edit {
  DatedCommit commit;
  FileVersion version;
};

using EditLists = std::map<std::string, std::vector<Edit>>;  // By path, in no order.

EditLists list_edits(const StoredHistory& history, const PathSet& paths,
                     const std::vector<DatedCommit>& commits) {
  std::mutex mutex;
  EditLists edits;
  tbb::parallel_for(size_t{0}, commits.size(), [&](size_t index) {
    visit_commit_edits(
        history, commits[index].id,
        [&](std::string_view path, bool is_directory) {
          return is_selected(paths, path, is_directory);
        },
        [&](std::string_view path, const FileVersion& version) {
          const std::scoped_lock lock(mutex);
          edits[std::string(path)].push_back({commits[index], version});
        });
  });
  return edits;
}

// The newest of `edits` that made `version`. If there is none, a merge has restored a version of
// the common history, or only the workspace has changed the file. The result is then `tip`, with a
// time before that of any edit.
Edit find_origin(const std::vector<Edit>& edits, const FileVersion& version,
                 const git::ObjectId& tip) {
  Edit origin{{tip, std::numeric_limits<int64_t>::min()}, version};
  for (const Edit& edit : edits) {
    if (edit.version == version && std::tie(edit.commit.commit_time, edit.commit.id) >
                                       std::tie(origin.commit.commit_time, origin.commit.id)) {
      origin = edit;
    }
  }
  return origin;
}

// The paths whose versions at a tip differ from those of the workspace's nearest stored commits. An
// unpushed merge has several of these.
struct Differences {
  PathSet from_any;
  PathSet from_all;
};

Differences compare_versions(const StoredHistory& history, const PathSet& paths,
                             const git::ObjectId& tip, std::span<const git::ObjectId> bases) {
  if (bases.empty()) {
    return {.from_any = paths};
  }
  Differences differences{.from_all = paths};
  for (const git::ObjectId& base : history.list_independent_commits(bases)) {
    PathSet differing_paths = list_differing_paths(history, paths, tip, base);
    std::erase_if(differences.from_all,
                  [&](const std::string& path) { return !differing_paths.contains(path); });
    differences.from_any.merge(differing_paths);
  }
  return differences;
}

// A copy of another version among `branch_edits`, such as a submit makes, supersedes nothing.
bool is_superseding(const Edit& own_edit, const Edit& origin,
                    const std::vector<Edit>& branch_edits) {
  return own_edit.commit.commit_time > origin.commit.commit_time &&
         (own_edit.version == origin.version ||
          std::ranges::count(branch_edits, own_edit.version, &Edit::version) == 0);
}

}  // namespace

std::vector<MissingEdit> find_missing_edits(const StoredHistory& history, const PathSet& all_paths,
                                            const git::ObjectId& tip,
                                            std::span<const git::ObjectId> bases) {
  const Differences differences = compare_versions(history, all_paths, tip, bases);
  const PathSet& paths = differences.from_any;
  const std::vector<DatedCommit> commits =
      paths.empty() ? std::vector<DatedCommit>() : history.list_commits({{tip}}, bases);
  if (commits.empty()) {
    return {};
  }
  EditLists branch_edits = list_edits(history, paths, commits);
  const git::ObjectId tree = git::peel_to_tree(history, tip);
  std::map<std::string, Edit> origins;
  int64_t min_time = std::numeric_limits<int64_t>::max();
  for (const std::string& path : paths) {
    if (branch_edits.contains(path) || differences.from_all.contains(path)) {
      origins[path] = find_origin(branch_edits[path], find_file(history, tree, path), tip);
      min_time = std::min(min_time, origins[path].commit.commit_time);
    }
  }
  if (origins.empty()) {
    return {};
  }
  std::vector<DatedCommit> own_commits = history.list_commits(bases, {{tip}});
  std::erase_if(own_commits,
                [&](const DatedCommit& commit) { return commit.commit_time <= min_time; });
  EditLists own_edits = list_edits(history, paths, own_commits);
  std::vector<MissingEdit> missing_edits;
  for (const auto& [path, origin] : origins) {
    if (std::ranges::none_of(own_edits[path], [&](const Edit& own_edit) {
          return is_superseding(own_edit, origin, branch_edits[path]);
        })) {
      missing_edits.push_back({path, origin.commit.id});
    }
  }
  return missing_edits;
}

}  // namespace weir::server
