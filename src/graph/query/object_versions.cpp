#include "graph/query/object_versions.h"

#include <absl/container/btree_map.h>

namespace weir::graph {

ObjectVersions list_object_versions(const CommitGraph& graph, storage::ObjectSet objects) {
  ObjectVersions result;
  absl::btree_map<PathId, std::vector<Ordinal>> versions;
  for (CommitPosition position = graph.get_count(); position > 0 && !objects.isEmpty();) {
    const CommitRecord& record = graph.get_record(--position);
    if (objects.removeChecked(record.commit)) {
      result.commits.push_back(record.commit);
    }
    for (const Change& change : record.changes) {
      if (objects.removeChecked(change.object)) {
        versions[PathId{change.path}].push_back(change.object);
      }
    }
  }
  for (auto& [path, list] : versions) {
    result.versions_by_path.push_back(std::move(list));
  }
  return result;
}

}  // namespace weir::graph
