#include "graph/query/blob_origins.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <bitset>

namespace weir::graph {
namespace {

// Rejects most keys of a scan with one bit test, which is several times faster than a hash lookup.
class KeyPrefilter {
 public:
  void add_key(uint32_t key) { bits_[key % kBitCount] = true; }
  bool may_contain(uint32_t key) const { return bits_[key % kBitCount]; }

 private:
  static constexpr size_t kBitCount = 65'536;
  std::bitset<kBitCount> bits_;
};

}  // namespace

BlobOrigins find_blob_origins(const CommitGraph& graph, std::span<const Ordinal> blobs) {
  absl::flat_hash_set<Ordinal> pending(blobs.begin(), blobs.end());
  KeyPrefilter prefilter;
  for (const Ordinal blob : blobs) {
    prefilter.add_key(blob);
  }
  BlobOrigins origins;
  ChangeReader change_reader = graph.open_change_reader();
  for (CommitPosition end = graph.get_count(); end > 0 && !pending.empty(); --end) {
    for (const Change& change : change_reader.read_or_skip(graph.get_record(end - 1).changes)) {
      if (prefilter.may_contain(change.object) && !change.is_tree &&
          pending.erase(change.object) > 0) {
        origins[change.object] = {change.path, end - 1};
      }
    }
  }
  return origins;
}

std::optional<CommitPosition> find_replacing_commit(const CommitGraph& graph,
                                                    std::span<const BlobOrigin> origins) {
  const CommitPosition commit_count = graph.get_count();
  CommitPosition position = commit_count;
  ChangeReader change_reader = graph.open_change_reader();
  KeyPrefilter prefilter;
  for (const BlobOrigin& origin : origins) {
    prefilter.add_key(origin.path);
    position = std::min(position, origin.commit + 1);
  }
  for (; position < commit_count; ++position) {
    for (const Change& change : change_reader.read_or_skip(graph.get_record(position).changes)) {
      if (prefilter.may_contain(change.path) &&
          std::ranges::any_of(origins, [&](const BlobOrigin& origin) {
            return origin.path == change.path && origin.commit < position;
          })) {
        return position;
      }
    }
  }
  return std::nullopt;
}

std::vector<Ordinal> list_other_versions(const CommitGraph& graph, const BlobOrigin& origin,
                                         size_t max_count) {
  std::vector<Ordinal> blobs;
  ChangeReader change_reader = graph.open_change_reader();
  const auto add_version = [&blobs, &graph, &change_reader,
                            path = origin.path](CommitPosition position) {
    const std::span<const Change> changes =
        change_reader.read_or_skip(graph.get_record(position).changes);
    const auto match =
        std::ranges::find_if(changes, [path](const Change& change) { return change.path == path; });
    if (match != changes.end()) {
      blobs.push_back(match->object);
    }
  };
  for (CommitPosition end = origin.commit; end > 0 && blobs.size() < max_count; --end) {
    add_version(end - 1);
  }
  const CommitPosition commit_count = graph.get_count();
  for (CommitPosition position = origin.commit + 1;
       position < commit_count && blobs.size() < max_count; ++position) {
    add_version(position);
  }
  return blobs;
}

}  // namespace weir::graph
