#include "server/native/tree_deltas.h"

#include <absl/container/flat_hash_set.h>

#include "git/delta.h"
#include "git/pack_format.h"
#include "git/tree.h"
#include "graph/history_index.h"
#include "wire/fields.h"

namespace weir::server {
namespace {

// Below this, the bytes saved do not pay for the extra request.
constexpr uint64_t kMinTreeCount = 256;
// A larger fetch is mostly other history.
constexpr uint64_t kMaxObjectCount = 200'000;
constexpr uint64_t kTreesPerSlice = 2048;

// Returns the root trees of the selected commit with the most changes, and of its first parent.
std::optional<TreePair> find_largest_commit(const storage::ObjectReader& reader,
                                            const graph::CommitGraph& graph,
                                            const storage::ObjectSet& objects) {
  std::optional<TreePair> trees;
  uint64_t max_change_count = kMinTreeCount;
  for (const storage::Ordinal ordinal : objects) {
    if (reader.get_type(ordinal) != git::ObjectType::commit) {
      continue;
    }
    const graph::CommitRecord& commit = graph.get_record(graph.find_position(ordinal).value());
    const uint64_t change_count = commit.has_changes ? commit.changes.size() : UINT64_MAX;
    if (change_count > max_change_count && !commit.parents.empty()) {
      max_change_count = change_count;
      trees = {reader.get_id(graph.get_record(commit.parents.front()).tree),
               reader.get_id(commit.tree)};
    }
  }
  return trees;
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
  Bytes key;
  Encoder encoder(key);
  encoder.write_raw(trees.base.get_bytes());
  encoder.write_raw(trees.target.get_bytes());
  encoder.write_varint(slice_index);
  return key;
}

TreeDeltaKey TreeDeltaKey::decode(git::HashAlgorithm algorithm, ByteView key) {
  Decoder decoder(key, "tree delta key");
  const TreeDeltaKey result{
      .trees = {wire::read_id(decoder, algorithm), wire::read_id(decoder, algorithm)},
      .slice_index = decoder.read_varint()};
  decoder.expect_end();
  return result;
}

std::vector<wire::HistorySlice> TreeDeltaCache::extract_slices(Repository& repository,
                                                               const storage::ObjectReader& reader,
                                                               storage::ObjectSet& objects) {
  const uint64_t object_count = objects.cardinality();
  if (object_count < kMinTreeCount || object_count > kMaxObjectCount) {
    return {};
  }
  const std::optional<TreePair> trees =
      find_largest_commit(reader, repository.get_history().get_graph(), objects);
  if (!trees) {
    return {};
  }
  const std::shared_ptr<const Deltas> deltas = get_deltas({repository.get_id(), *trees}, reader);
  // The other objects may be stored as deltas on these trees, and must then be sent whole.
  const uint64_t shared_count = objects.and_cardinality(deltas->trees);
  if (shared_count < kMinTreeCount ||
      2 * shared_count < std::max(object_count, deltas->trees.cardinality())) {
    return {};
  }
  objects -= deltas->trees;
  return deltas->slices;
}

std::shared_ptr<const Bytes> TreeDeltaCache::get_slice(replication::RepositoryId repository,
                                                       const storage::ObjectReader& reader,
                                                       const TreeDeltaKey& key) {
  const std::shared_ptr<const Deltas> deltas = get_deltas({repository, key.trees}, reader);
  if (key.slice_index >= deltas->bodies.size()) {
    throw Error(ErrorCode::invalid_input, "the key names slice {} of {} slices of tree deltas",
                key.slice_index, deltas->bodies.size());
  }
  return {deltas, &deltas->bodies[key.slice_index]};
}

std::shared_ptr<const TreeDeltaCache::Deltas> TreeDeltaCache::get_deltas(
    const DiffCache::Key& key, const storage::ObjectReader& reader) {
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

TreeDeltaCache::Deltas TreeDeltaCache::build_deltas(const DiffCache::Key& key,
                                                    const storage::ObjectReader& reader) const {
  TreeDiffer differ(key.repository, reader, diffs_);
  Deltas deltas;
  for (const TreePair& pair : list_changed_trees(differ, key.trees)) {
    if (deltas.slices.empty() || deltas.slices.back().object_count == kTreesPerSlice) {
      deltas.slices.push_back({.key = TreeDeltaKey{key.trees, deltas.bodies.size()}.encode(),
                               .kind = wire::SliceKind::tree_deltas});
      deltas.bodies.emplace_back();
    }
    const storage::Ordinal tree = reader.get_ordinal(pair.target);
    append_tree_entry(deltas.bodies.back(), reader, tree, pair.base);
    deltas.trees.add(tree);
    ++deltas.slices.back().object_count;
    deltas.slices.back().estimated_bytes = deltas.bodies.back().size();
  }
  return deltas;
}

}  // namespace weir::server
