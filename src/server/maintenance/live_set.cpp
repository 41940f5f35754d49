#include "server/maintenance/live_set.h"

#include "graph/object_selection.h"
#include "storage/chunk_reader.h"

namespace weir::server {

using storage::Ordinal;

// Commits go first, because the index covers their trees without reading any. A tree is read only
// if no commit reaches it.
void LiveSet::add_roots(const storage::ObjectReader& reader, const storage::ObjectSet& roots) {
  std::vector<Ordinal> commits;
  std::vector<Ordinal> others;
  for (const Ordinal root : roots - live_) {
    const storage::Entry& entry = reader.locate(root).get_entry();
    if (entry.kind == storage::EntryKind::chunk) {
      live_.add(root);
    } else {
      (entry.type == git::ObjectType::commit ? commits : others).push_back(root);
    }
  }
  add_closure(reader, commits);
  root_commits_.insert(root_commits_.end(), commits.begin(), commits.end());
  std::erase_if(others, [&](Ordinal root) { return live_.contains(root); });
  add_closure(reader, others);
}

void LiveSet::add_closure(const storage::ObjectReader& reader, const std::vector<Ordinal>& roots) {
  if (roots.empty()) {
    return;
  }
  const storage::ObjectSet added =
      graph::select_objects(reader, history_, {.wants = roots, .haves = root_commits_}) - live_;
  live_ |= added;
  for (const Ordinal object : added) {
    if (reader.locate(object).get_entry().kind != storage::EntryKind::manifest) {
      continue;
    }
    for (const storage::EntryLocation& chunk :
         storage::locate_chunks(reader, storage::read_manifest(reader, object))) {
      live_.add(reader.find_chunk(chunk.segment->get_table().get_id(chunk.index)).value());
    }
  }
}

}  // namespace weir::server
