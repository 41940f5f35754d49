#include "graph/query/object_versions.h"

#include <absl/container/btree_map.h>

namespace weir::graph {
namespace {

// The scan ends after this many changes, plus this many for each object.
constexpr uint64_t kMinScannedChangeCount = 1 << 18;
constexpr uint64_t kScannedChangesPerObject = 256;

}  // namespace

ObjectVersions list_object_versions(const CommitGraph& graph, storage::ObjectSet objects) {
  ObjectVersions result;
  absl::btree_map<PathId, std::vector<Ordinal>> versions;
  const uint64_t max_change_count =
      kMinScannedChangeCount + kScannedChangesPerObject * objects.cardinality();
  uint64_t change_count = 0;
  CommitPosition position = graph.get_count();
  ChangeReader change_reader = graph.open_change_reader();
  while (position > 0 && !objects.isEmpty() && change_count < max_change_count) {
    const CommitRecord& record = graph.get_record(--position);
    change_count += record.changes.count + 1;
    if (objects.removeChecked(record.commit)) {
      result.commits.push_back(record.commit);
    }
    for (const Change& change : change_reader.read_or_skip(record.changes)) {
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
