#include "server/push/recent_ancestors.h"

#include "graph/history_index.h"
#include "replication/model/refs.h"
#include "util/outage.h"

namespace weir::server {
namespace {

// 50 KB of an advertisement. It covers an hour at one submit in 4 s.
constexpr size_t kMaxAncestorCount = 1000;

}  // namespace

std::vector<git::ObjectId> list_recent_ancestors(Repository& repository, const RefSnapshot& refs) {
  const auto head =
      find_ref(*refs.state, refs.record.id, get_head_branch(*refs.state, refs.record));
  std::vector<git::ObjectId> ids;
  if (!head || repository.is_cold()) {
    return ids;
  }
  run_unless_unreadable([&] {
    const storage::ObjectReader reader = repository.get_objects().open_reader();
    graph::HistoryIndex& history = repository.get_history();
    for (graph::CommitPosition position : history.find_positions(reader, {&head->value, 1})) {
      const graph::CommitGraph& graph = history.get_graph();
      while (ids.size() < kMaxAncestorCount && !graph.get_record(position).parents.empty()) {
        position = graph.get_record(position).parents.front();
        ids.push_back(reader.get_id(graph.get_record(position).commit));
      }
    }
  });
  return ids;
}

}  // namespace weir::server
