#include "client/promises/absent_blobs.h"

#include <absl/hash/hash.h>
#include <tbb/concurrent_unordered_map.h>
#include <tbb/parallel_for_each.h>

#include <algorithm>

#include "git/tree_diff.h"

namespace weir::client {
namespace {

// The indexes of those of the sorted `paths` that are `path`, one of its directories or the root.
std::vector<size_t> find_covering_paths(const std::vector<std::string>& paths,
                                        std::string_view path) {
  std::vector<size_t> indexes;
  while (true) {
    if (const auto match = std::ranges::lower_bound(paths, path);
        match != paths.end() && *match == path) {
      indexes.push_back(match - paths.begin());
    }
    if (path.empty()) {
      return indexes;
    }
    const size_t slash = path.rfind('/');
    path = path.substr(0, slash == std::string_view::npos ? 0 : slash);
  }
}

class BlobCollector {
 public:
  BlobCollector(const ObjectStore& objects, const PathScope& scope)
      : objects_(objects), scope_(scope), is_matched_(scope.paths.size()) {}

  // Returns whether to descend. Thread-safe.
  bool visit(const git::TreeChange& change) {
    if (change.is_tree()) {
      return scope_.may_include_below(change.path);
    }
    if (scope_.includes_file(change.path)) {
      for (const size_t index : find_covering_paths(scope_.paths, change.path)) {
        is_matched_[index] = true;
      }
      for (const git::TreeEntry* entry : {change.old_entry, change.new_entry}) {
        if (entry != nullptr && entry->is_blob() && !objects_.contains(entry->id)) {
          paths_.emplace(entry->id, change.path);
        }
      }
    }
    return false;
  }

  AbsentBlobs get_result() const {
    AbsentBlobs result;
    for (const auto& [id, path] : paths_) {
      result.blobs.emplace_back(path, id);
    }
    std::ranges::sort(result.blobs);
    for (size_t index = 0; index < scope_.paths.size(); ++index) {
      if (!is_matched_[index]) {
        result.unmatched_paths.push_back(scope_.paths[index]);
      }
    }
    return result;
  }

 private:
  const ObjectStore& objects_;
  const PathScope& scope_;
  std::vector<std::atomic<bool>> is_matched_;
  tbb::concurrent_unordered_map<git::ObjectId, std::string, absl::Hash<git::ObjectId>> paths_;
};

}  // namespace

bool PathScope::includes_file(std::string_view path) const {
  return paths.empty() ? profile.includes_file(path) : !find_covering_paths(paths, path).empty();
}

bool PathScope::may_include_below(std::string_view directory) const {
  if (paths.empty()) {
    return profile.get_coverage(directory) != git::Coverage::none;
  }
  const std::string prefix = std::string(directory) + '/';
  const auto next = std::ranges::lower_bound(paths, prefix);
  return (next != paths.end() && next->starts_with(prefix)) || includes_file(directory);
}

AbsentBlobs find_absent_blobs(const ObjectStore& objects, std::span<const RootTreePair> pairs,
                              const PathScope& scope) {
  BlobCollector collector(objects, scope);
  tbb::parallel_for_each(pairs.begin(), pairs.end(), [&](const RootTreePair& pair) {
    git::diff_trees(objects, pair.old_tree, pair.new_tree,
                    [&](const git::TreeChange& change) { return collector.visit(change); });
  });
  return collector.get_result();
}

}  // namespace weir::client
