#include "server/promises/reachability.h"

#include "graph/object_selection.h"
#include "graph/query/blob_origins.h"
#include "replication/model/refs.h"
#include "replication/model/retention.h"
#include "server/maintenance/live_set.h"
#include "server/metrics/work_counters.h"
#include "server/repository/branch_index.h"

namespace weir::server {
namespace {

using storage::Ordinal;
using CommitsByObject = absl::flat_hash_map<Ordinal, graph::CommitPosition>;

// Finds a commit that reaches each commit and blob of `objects`, where the index has one.
CommitsByObject find_containing_commits(graph::HistoryIndex& history,
                                        const storage::ObjectReader& reader,
                                        std::span<const Ordinal> objects) {
  CommitsByObject commits;
  std::vector<Ordinal> blobs;
  for (const Ordinal object : objects) {
    const git::ObjectType type = reader.get_type(object);
    if (type == git::ObjectType::commit) {
      commits[object] = history.get_positions(reader, {&object, 1}).front();
    } else if (type == git::ObjectType::blob) {
      blobs.push_back(object);
    }
  }
  for (const auto& [blob, origin] : graph::find_blob_origins(history.get_graph(), blobs)) {
    commits[blob] = origin.commit;
  }
  return commits;
}

storage::ObjectSet select_from_all_refs(graph::HistoryIndex& history, const Snapshot& snapshot,
                                        bool selects_only_commits) {
  graph::SelectionRequest selection;
  if (selects_only_commits) {
    selection.filter = git::ObjectFilter::parse("object:type=commit");
  }
  replication::visit_refs(*snapshot.state, snapshot.record.id, "",
                          [&](std::string_view, const replication::RefRecord& ref) {
                            selection.wants.push_back(snapshot.objects.get_ordinal(ref.value));
                          });
  get_work_counters().scanned_ref_count += selection.wants.size();
  return graph::select_objects(snapshot.objects, history, selection);
}

}  // namespace

storage::ObjectSet find_unreachable_objects(Repository& repository, const Snapshot& snapshot,
                                            std::span<const Ordinal> objects) {
  const CommitsByObject commits =
      find_containing_commits(repository.get_history(), snapshot.objects, objects);
  graph::CommitSet unreached_commits;
  for (const auto& [object, commit] : commits) {
    unreached_commits.insert(commit);
  }
  repository.get_branches().erase_reached_commits(snapshot, unreached_commits);

  storage::ObjectSet unreachable;
  bool has_only_commits = true;
  for (const Ordinal object : objects) {
    if (const auto commit = commits.find(object);
        commit == commits.end() || unreached_commits.contains(commit->second)) {
      unreachable.add(object);
      has_only_commits &= snapshot.objects.get_type(object) == git::ObjectType::commit;
    }
  }
  if (!unreachable.isEmpty()) {
    unreachable -= select_from_all_refs(repository.get_history(), snapshot, has_only_commits);
  }
  return unreachable;
}

storage::ObjectSet find_garbage_objects(Repository& repository, const Snapshot& snapshot,
                                        storage::ObjectSet objects) {
  const storage::ObjectReader& reader = snapshot.objects;
  storage::ObjectSet roots;
  for (const git::ObjectId& id : list_gc_roots(*snapshot.state, snapshot.record.id)) {
    roots.add(reader.get_ordinal(id));
  }
  objects -= roots;
  const std::vector<Ordinal> candidates(objects.begin(), objects.end());
  objects = find_unreachable_objects(repository, snapshot, candidates);
  if (objects.isEmpty()) {
    return objects;
  }
  const Milliseconds retention = repository.get_replica().get_retention();
  for (const replication::SegmentRecord& segment :
       list_segments(*snapshot.state, snapshot.record.id)) {
    const auto id = storage::SegmentId::from_bytes(segment.id);
    if (is_recent_upload(*snapshot.state, segment, retention) && reader.has_segment(id)) {
      roots |= reader.list_segment_objects(id);
    }
  }
  LiveSet live(repository.get_history());
  live.add_roots(reader, roots);
  return objects - live.get_objects();
}

}  // namespace weir::server
