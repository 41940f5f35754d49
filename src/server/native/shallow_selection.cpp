#include "server/native/shallow_selection.h"

#include "graph/query/shallow.h"

namespace weir::server {
namespace {

using storage::Ordinal;

graph::CommitList find_known_commits(const storage::ObjectReader& reader,
                                     graph::HistoryIndex& history,
                                     std::span<const git::ObjectId> ids) {
  std::vector<Ordinal> objects;
  for (const std::optional<Ordinal> ordinal : reader.find_all(ids)) {
    if (ordinal) {
      objects.push_back(*ordinal);
    }
  }
  return graph::peel_to_commits(reader, history, objects);
}

}  // namespace

wire::BoundaryChange limit_selection(const storage::ObjectReader& reader,
                                     graph::HistoryIndex& history,
                                     const wire::ShallowRequest& request,
                                     graph::SelectionRequest& selection) {
  const graph::CommitList boundary = find_known_commits(reader, history, request.boundary);
  const graph::ShallowExtension extension{
      .wants = graph::peel_to_commits(reader, history, selection.wants),
      .haves = graph::peel_to_commits(reader, history, selection.haves),
      .client_shallow = {boundary.begin(), boundary.end()},
      .depth = request.depth,
      .bases = find_known_commits(reader, history, request.bases),
      .prefers_connection = request.prefers_connection};
  const graph::CommitGraph& graph = history.get_graph();
  const graph::ShallowUpdate update = graph::extend_shallow_history(graph, extension);

  wire::BoundaryChange change;
  for (const graph::CommitPosition position : boundary) {
    selection.shallow_commits.push_back(graph.get_record(position).commit);
  }
  for (const graph::CommitPosition position : update.shallow) {
    selection.shallow_commits.push_back(graph.get_record(position).commit);
    change.added.push_back(reader.get_id(selection.shallow_commits.back()));
  }
  // Such a commit stays in `shallow_commits`, because the client's haves still end at it.
  for (const graph::CommitPosition position : update.unshallow) {
    const graph::CommitRecord& record = graph.get_record(position);
    change.removed.push_back(reader.get_id(record.commit));
    for (const graph::CommitPosition parent : record.parents) {
      selection.wants.push_back(graph.get_record(parent).commit);
    }
  }
  return change;
}

}  // namespace weir::server
