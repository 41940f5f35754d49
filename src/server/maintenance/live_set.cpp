#include "server/maintenance/live_set.h"

#include "graph/object_selection.h"
#include "platform/threads.h"
#include "storage/chunk_reader.h"

namespace weir::server {
namespace {

// A manifest may be on a cold disk or in the object store.
constexpr size_t kMaxParallelManifestReads = 16;
constexpr size_t kManifestsPerThread = 16;

}  // namespace

using storage::Ordinal;

// Commits go first, because the index covers their trees without reading any. A tree is read only
// if no commit reaches it.
void LiveSet::add_roots(const storage::ObjectReader& reader, const storage::ObjectSet& roots) {
  std::vector<Ordinal> commits;
  std::vector<Ordinal> others;
  for (const Ordinal root : roots - objects_) {
    (reader.get_type(root) == git::ObjectType::commit ? commits : others).push_back(root);
  }
  add_closure(reader, commits);
  root_commits_.insert(root_commits_.end(), commits.begin(), commits.end());
  std::erase_if(others, [&](Ordinal root) { return objects_.contains(root); });
  add_closure(reader, others);
}

void LiveSet::mark_chunks(const storage::ObjectReader& reader) {
  chunks_ |= list_referenced_chunks(reader, objects_);
  marks_chunks_ = true;
}

void LiveSet::add_closure(const storage::ObjectReader& reader, const std::vector<Ordinal>& roots) {
  if (roots.empty()) {
    return;
  }
  const storage::ObjectSet added =
      graph::select_objects(reader, history_, {.wants = roots, .haves = root_commits_}) - objects_;
  objects_ |= added;
  if (marks_chunks_) {
    chunks_ |= list_referenced_chunks(reader, added);
  }
}

storage::ObjectSet list_referenced_chunks(const storage::ObjectReader& reader,
                                          const storage::ObjectSet& objects) {
  storage::ObjectSet referenced;
  const std::vector<Ordinal> blobs = list_chunked_blobs(reader, objects);
  const size_t thread_count =
      std::min(kMaxParallelManifestReads, 1 + (blobs.size() / kManifestsPerThread));
  std::mutex chunks_mutex;
  run_on_threads(blobs.size(), thread_count, [&](size_t index) {
    storage::ObjectSetBuilder chunks;
    const std::vector<git::ObjectId> ids =
        storage::list_chunk_ids(storage::read_manifest(reader, blobs[index]).chunks);
    for (const std::optional<Ordinal>& ordinal : reader.find_chunks(ids)) {
      if (!ordinal) {
        throw Error(ErrorCode::corruption, "a chunk of blob {} is not in the repository",
                    reader.get_id(blobs[index]));
      }
      chunks.add(*ordinal);
    }
    const std::scoped_lock lock(chunks_mutex);
    referenced |= chunks.finish();
  });
  return referenced;
}

std::vector<Ordinal> list_chunked_blobs(const storage::ObjectReader& reader,
                                        const storage::ObjectSet& objects) {
  std::vector<Ordinal> blobs;
  for (const Ordinal object : objects) {
    if (reader.locate(object).get_kind() == storage::EntryKind::manifest) {
      blobs.push_back(object);
    }
  }
  return blobs;
}

}  // namespace weir::server
