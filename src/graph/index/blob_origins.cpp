#include "graph/index/blob_origins.h"

#include <algorithm>

namespace weir::graph {

void BlobOrigins::update(const CommitGraph& graph) {
  const std::scoped_lock lock(mutex_);
  for (const CommitPosition count = graph.get_count(); commit_count_ < count; ++commit_count_) {
    for (const Change& change : graph.get_record(commit_count_).changes) {
      if (!change.is_tree) {
        origins_[change.object] = {change.path, commit_count_};
        versions_[PathId{change.path}].push_back({change.object, commit_count_});
      }
    }
  }
}

std::optional<BlobOrigins::Origin> BlobOrigins::find_origin(Ordinal blob) const {
  const std::shared_lock lock(mutex_);
  const auto entry = origins_.find(blob);
  return entry == origins_.end() ? std::nullopt : std::optional(entry->second);
}

std::vector<BlobVersion> BlobOrigins::list_older_versions(PathId path, CommitPosition limit,
                                                          size_t max_count) const {
  const std::shared_lock lock(mutex_);
  const std::span<const BlobVersion> versions = get_versions(path);
  const std::span older(versions.begin(),
                        std::ranges::lower_bound(versions, limit, {}, &BlobVersion::commit));
  const std::span newest = older.last(std::min(older.size(), max_count));
  return {newest.rbegin(), newest.rend()};
}

std::vector<BlobVersion> BlobOrigins::list_newer_versions(PathId path, CommitPosition limit,
                                                          size_t max_count) const {
  const std::shared_lock lock(mutex_);
  const std::span<const BlobVersion> versions = get_versions(path);
  const std::span newer(std::ranges::upper_bound(versions, limit, {}, &BlobVersion::commit),
                        versions.end());
  const std::span oldest = newer.first(std::min(newer.size(), max_count));
  return {oldest.begin(), oldest.end()};
}

std::span<const BlobVersion> BlobOrigins::get_versions(PathId path) const {
  const auto entry = versions_.find(path);
  return entry == versions_.end() ? std::span<const BlobVersion>() : entry->second;
}

}  // namespace weir::graph
