#include "server/native/tree_deltas.h"

#include <absl/container/flat_hash_set.h>

#include "git/delta.h"
#include "git/pack_format.h"
#include "git/tree.h"
#include "graph/history_index.h"
#include "wire/fields.h"
#include "wire/tree_edits.h"

namespace weir::server {
namespace {

// Below this, the bytes saved are worth less than the extra request.
constexpr uint64_t kMinTreeCount = 256;
// A larger fetch is mostly other history.
constexpr uint64_t kMaxObjectCount = 200'000;
constexpr uint64_t kTreesPerSlice = 2048;
constexpr uint64_t kEditedTreesPerSlice = 8192;

// Returns pairs of root trees whose difference may be most of `objects`, the widest first: across
// all large commits, which every client from before them shares; across the whole run of commits,
// if none is large; and across the largest commit.
std::vector<TreePair> list_candidate_runs(const storage::ObjectReader& reader,
                                          const graph::CommitGraph& graph,
                                          const storage::ObjectSet& objects) {
  const auto count_changes = [&](graph::CommitPosition position) -> uint64_t {
    const graph::CommitRecord& commit = graph.get_record(position);
    return commit.has_changes ? commit.changes.size() : UINT64_MAX;
  };
  std::vector<graph::CommitPosition> commits;
  for (const storage::Ordinal ordinal : objects) {
    if (reader.get_type(ordinal) == git::ObjectType::commit) {
      const graph::CommitPosition position = graph.find_position(ordinal).value();
      if (!graph.get_record(position).parents.empty()) {
        commits.push_back(position);
      }
    }
  }
  if (commits.empty()) {
    return {};
  }
  const graph::CommitPosition largest = std::ranges::max(commits, {}, count_changes);
  if (count_changes(largest) > kMinTreeCount) {
    std::erase_if(commits, [&](auto position) { return count_changes(position) <= kMinTreeCount; });
  }
  const auto make_pair = [&](graph::CommitPosition oldest, graph::CommitPosition newest) {
    return TreePair{reader.get_id(graph.get_record(graph.get_record(oldest).parents.front()).tree),
                    reader.get_id(graph.get_record(newest).tree)};
  };
  const auto [oldest, newest] = std::ranges::minmax(commits);
  return {make_pair(oldest, newest), make_pair(largest, largest)};
}

// Returns each changed tree once, with its base. A tree that is also a base is left out, so that no
// delta depends on another.
std::vector<TreePair> list_changed_trees(TreeDiffer& differ, const TreePair& root) {
  std::vector<TreePair> pairs = {root};
  absl::flat_hash_set<git::ObjectId> targets = {root.target};
  absl::flat_hash_set<git::ObjectId> bases;
  for (size_t index = 0; index < pairs.size() && index < kMaxObjectCount; ++index) {
    bases.insert(pairs[index].base);
    const auto diff = differ.get_diff(pairs[index], 0);
    for (const ChangedDirectory& directory : diff->directories) {
      if (targets.insert(directory.trees.target).second) {
        pairs.push_back(directory.trees);
      }
    }
  }
  pairs.resize(std::min<size_t>(pairs.size(), kMaxObjectCount));
  const git::ObjectId empty_tree = git::get_empty_tree_id(root.target.get_algorithm());
  std::erase_if(pairs, [&](const TreePair& pair) {
    return bases.contains(pair.target) || pair.target == empty_tree;
  });
  return pairs;
}

// A delta of a tree is mostly object ids, which do not compress.
void append_tree_entry(Bytes& output, const storage::ObjectReader& reader, storage::Ordinal tree,
                       const git::ObjectId& base_id) {
  const storage::ContentPointer content = reader.read_content(tree);
  std::optional<Bytes> delta;
  if (const std::optional<storage::Ordinal> base = reader.find(base_id)) {
    delta = git::encode_delta(*reader.read_content(*base), *content, content->size() * 3 / 4);
  }
  if (delta) {
    git::append_ref_delta_entry(output, base_id, *delta, git::kNoCompression);
  } else {
    git::append_object_entry(output, git::ObjectType::tree, *content);
  }
}

}  // namespace

Bytes TreeDeltaKey::encode() const {
  return kind == wire::SliceKind::tree_edits
             ? wire::encode_fields(*this, static_cast<uint64_t>(kind))
             : wire::encode_fields(*this);
}

TreeDeltaKey TreeDeltaKey::decode(git::HashAlgorithm algorithm, ByteView key) {
  wire::MessageDecoder decoder(key, "tree delta key", algorithm);
  auto result = decoder.read<TreeDeltaKey>();
  if (!decoder.is_at_end()) {
    result.kind = wire::SliceKind::tree_edits;
    decoder.expect_version(static_cast<uint64_t>(result.kind));
  }
  decoder.expect_end();
  return result;
}

std::vector<wire::HistorySlice> TreeDeltaCache::extract_slices(Repository& repository,
                                                               const storage::ObjectReader& reader,
                                                               storage::ObjectSet& objects,
                                                               wire::SliceKind kind) {
  const uint64_t object_count = objects.cardinality();
  if (object_count < kMinTreeCount || object_count > kMaxObjectCount) {
    return {};
  }
  for (const TreePair& trees :
       list_candidate_runs(reader, repository.get_history().get_graph(), objects)) {
    // The other objects may be stored as deltas on these trees, and must then be sent whole.
    const uint64_t min_count = std::max(kMinTreeCount, (object_count + 1) / 2);
    if (!has_changed_trees(repository.get_id(), reader, trees, min_count)) {
      continue;
    }
    const std::shared_ptr<const Deltas> deltas =
        get_deltas({{repository.get_id(), trees}, kind}, reader);
    const uint64_t shared_count = objects.and_cardinality(deltas->trees);
    if (shared_count >= min_count && 2 * shared_count >= deltas->trees.cardinality()) {
      objects -= deltas->trees;
      return deltas->slices;
    }
  }
  return {};
}

bool TreeDeltaCache::has_changed_trees(replication::RepositoryId repository,
                                       const storage::ObjectReader& reader, const TreePair& trees,
                                       uint64_t min_count) const {
  try {
    return TreeDiffer(repository, reader, diffs_).get_totals(trees, 0).directory_count >= min_count;
  } catch (const Error& error) {
    // A tree that is too large to check out can still be fetched.
    if (error.get_code() != ErrorCode::limit_exceeded) {
      throw;
    }
    return false;
  }
}

std::shared_ptr<const Bytes> TreeDeltaCache::get_slice(replication::RepositoryId repository,
                                                       const storage::ObjectReader& reader,
                                                       const TreeDeltaKey& key) {
  const std::shared_ptr<const Deltas> deltas =
      get_deltas({{repository, key.trees}, key.kind}, reader);
  if (key.slice_index >= deltas->bodies.size()) {
    throw Error(ErrorCode::invalid_input, "the key names slice {} of {} slices of tree deltas",
                key.slice_index, deltas->bodies.size());
  }
  return {deltas, &deltas->bodies[key.slice_index]};
}

std::shared_ptr<const TreeDeltaCache::Deltas> TreeDeltaCache::get_deltas(
    const Key& key, const storage::ObjectReader& reader) {
  if (std::shared_ptr<const Deltas> deltas = deltas_.find(key)) {
    return deltas;
  }
  return builds_.run(key, [&] {
    auto deltas = std::make_shared<const Deltas>(build_deltas(key, reader));
    uint64_t bytes = deltas->trees.getSizeInBytes();
    for (const Bytes& body : deltas->bodies) {
      bytes += body.capacity();
    }
    deltas_.insert(key, deltas, bytes);
    return deltas;
  });
}

TreeDeltaCache::Deltas TreeDeltaCache::build_deltas(const Key& key,
                                                    const storage::ObjectReader& reader) const {
  const auto& [root, kind] = key;
  TreeDiffer differ(root.repository, reader, diffs_);
  const std::vector<TreePair> pairs = list_changed_trees(differ, root.trees);
  Deltas deltas;
  if (kind == wire::SliceKind::tree_edits) {
    deltas.add_edits(reader, pairs);
  } else {
    deltas.add_entries(reader, pairs);
  }
  for (const TreePair& pair : pairs) {
    deltas.trees.add(reader.get_ordinal(pair.target));
  }
  for (size_t index = 0; index < deltas.slices.size(); ++index) {
    deltas.slices[index].key = TreeDeltaKey{root.trees, index, kind}.encode();
    deltas.slices[index].estimated_bytes = deltas.bodies[index].size();
  }
  return deltas;
}

void TreeDeltaCache::Deltas::add_entries(const storage::ObjectReader& reader,
                                         std::span<const TreePair> pairs) {
  for (const TreePair& pair : pairs) {
    if (slices.empty() || slices.back().object_count == kTreesPerSlice) {
      slices.push_back({.kind = wire::SliceKind::tree_deltas});
      bodies.emplace_back();
    }
    append_tree_entry(bodies.back(), reader, reader.get_ordinal(pair.target), pair.base);
    ++slices.back().object_count;
  }
}

// A tree is nested in its parent's edits while the slice has room, and otherwise follows later.
void TreeDeltaCache::Deltas::add_edits(const storage::ObjectReader& reader,
                                       std::span<const TreePair> pairs) {
  absl::flat_hash_set<std::pair<git::ObjectId, git::ObjectId>> pending;
  for (const TreePair& pair : pairs) {
    pending.emplace(pair.base, pair.target);
  }
  const auto read_tree = [&](const git::ObjectId& id) {
    return reader.read_content(reader.get_ordinal(id));
  };
  const auto try_claim = [&](const git::ObjectId& base_id, const git::ObjectId& id) {
    const bool is_claimed =
        slices.back().object_count < kEditedTreesPerSlice && pending.erase({base_id, id}) > 0;
    slices.back().object_count += is_claimed ? 1 : 0;
    return is_claimed;
  };
  for (const TreePair& pair : pairs) {
    if (!pending.empty() &&
        (slices.empty() || slices.back().object_count == kEditedTreesPerSlice)) {
      slices.push_back({.kind = wire::SliceKind::tree_edits});
      bodies.push_back(wire::encode_tree_edits_header(reader.get_algorithm()));
    }
    if (try_claim(pair.base, pair.target)) {
      wire::append_tree_edits(bodies.back(), pair.base, pair.target, read_tree, try_claim);
    }
  }
}

}  // namespace weir::server
