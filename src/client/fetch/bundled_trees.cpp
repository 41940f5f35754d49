#include "client/fetch/bundled_trees.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "client/fetch/entry_run.h"
#include "client/fetch/history_slices.h"
#include "client/fetch/workers.h"
#include "client/host_store/host_store.h"
#include "git/tree_diff.h"
#include "util/text.h"
#include "wire/tree_edits.h"

namespace weir::client {
namespace {

// Where hosts serve each other, only pieces that are not worth a connection come with the plan.
constexpr uint64_t kMaxInlinedBytes = 512 * kKibibyte;
constexpr uint64_t kMaxPeerInlinedBytes = 128 * kKibibyte;
// Above the header of a message, which BundlePiece::edit_bytes does not count.
constexpr uint64_t kMaxEditHeaderBytes = 16;
// Above the content of a planned piece, unless it has a very wide directory.
constexpr uint64_t kMaxReservedBytes = 16 * kMebibyte;
// Trees are mostly ids, and compressing them would save an eighth. They are the bases of the next
// syncs, so they are compressed only if their piece has shrunk by this factor.
constexpr uint64_t kMinCompressionFactor = 2;
constexpr size_t kRunTreeCount = 1024;
constexpr size_t kTreesPerThread = 256;

TreePiece decode_piece(const wire::BundlePiece& planned, ByteView content) {
  return {wire::decompress_tree_edits(content, planned.edit_bytes + kMaxEditHeaderBytes),
          content.size()};
}

}  // namespace

uint64_t choose_inlined_tree_bytes(const FetchContext& context) {
  return context.find_peers() != nullptr ? kMaxPeerInlinedBytes : kMaxInlinedBytes;
}

std::vector<TreePiece> download_tree_pieces(FetchContext& context, const wire::BundlePlan& plan,
                                            size_t thread_count) {
  std::vector<TreePiece> pieces(plan.pieces.size());
  std::vector<size_t> requested_indexes;
  std::vector<RemoteRequest> requests;
  uint64_t requested_bytes = 0;
  for (size_t index = 0; index < plan.pieces.size(); ++index) {
    const wire::BundlePiece& piece = plan.pieces[index];
    if (piece.inlined.empty()) {
      requested_indexes.push_back(index);
      requests.push_back(
          {.endpoint = fmt::format("{}/{}", wire::kBundlePieceEndpoint, encode_hex(piece.key)),
           .affinity = wire::compute_piece_affinity(piece.key)});
      requested_bytes += piece.edit_bytes;
    } else {
      pieces[index] = decode_piece(piece, piece.inlined);
    }
  }
  if (requests.empty()) {
    return pieces;
  }
  FetchContext transfer = context.for_transfer(requested_bytes <= kMaxSmallHistoryBytes);
  const bool stores_pieces =
      context.host_store && context.host_store->should_keep_history(requested_bytes);
  const std::unique_ptr<Prefetch> prefetch = transfer.prefetch(requests);
  run_on_workers<Bytes>(requests.size(), thread_count, [&](size_t task, Bytes& buffer) {
    const size_t index = requested_indexes[task];
    try {
      transfer.download_piece(requests[task], stores_pieces, buffer, [&](const PieceView& piece) {
        pieces[index] = decode_piece(plan.pieces[index], piece.content);
      });
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::not_found && error.get_code() != ErrorCode::expired) {
        throw;
      }
      // The caller may not need that version of the trees, so this is not their absence.
      throw Error(ErrorCode::invalid_input, "cannot get a piece of trees: {}", error.what());
    }
  });
  return pieces;
}

BundledTrees::BundledTrees(git::HashAlgorithm algorithm, const wire::BundlePlan& plan,
                           std::vector<TreePiece> pieces, const TreeReader& read_base,
                           size_t thread_count)
    : algorithm_(algorithm), built_pieces_(pieces.size()) {
  for (size_t begin = 0, end = 0; begin < pieces.size(); begin = end) {
    while (end < pieces.size() &&
           plan.pieces[end].bundle_index == plan.pieces[begin].bundle_index) {
      received_bytes_ += pieces[end++].received_bytes;
    }
    run_on_threads(end - begin, std::min(thread_count, get_core_count()), [&](size_t task) {
      const size_t index = begin + task;
      build_piece(plan.pieces[index], std::move(pieces[index]), read_base, built_pieces_[index]);
    });
    for (size_t index = begin; index < end; ++index) {
      for (const BuiltTree& tree : built_pieces_[index].trees) {
        if (trees_by_id_.try_emplace(tree.id, &tree).second && !plan.root_tree) {
          final_trees_.push_back(&tree);
        }
      }
    }
  }
  if (plan.root_tree) {
    collect_reached_trees(*plan.root_tree);
  }
}

// Consumes `piece`, so that the edits of a snapshot and its trees are not in memory together.
void BundledTrees::build_piece(const wire::BundlePiece& planned, TreePiece piece,
                               const TreeReader& read_base, BuiltPiece& built) const {
  const Bytes edits = std::move(piece.edits);
  const bool is_compressible = edits.size() > kMinCompressionFactor * piece.received_bytes;
  const auto read_content = [&](const git::ObjectId& id) {
    if (const auto earlier = trees_by_id_.find(id); earlier != trees_by_id_.end()) {
      return std::make_shared<const Bytes>(earlier->second->content);
    }
    std::optional<git::Object> base = read_base(id);
    if (!base || base->type != git::ObjectType::tree) {
      throw Error(ErrorCode::invalid_input, "the base {} of a tree is missing", id);
    }
    return std::make_shared<const Bytes>(std::move(base->data));
  };
  const auto add_subtree = [&](const git::TreeEntry* /*old_entry*/, const git::TreeEntry* entry) {
    if (entry != nullptr && entry->is_tree()) {
      built.added_subtrees.push_back(entry->id);
    }
  };
  std::vector<size_t> sizes;
  built.contents.reserve(std::min(planned.content_bytes, kMaxReservedBytes));
  wire::apply_tree_edits(edits, algorithm_, read_content, [&](const wire::EditedTree& tree) {
    if (built.trees.size() == planned.tree_count ||
        built.contents.size() + tree.content.size() > planned.content_bytes) {
      throw Error(ErrorCode::corruption, "a piece exceeds its {} trees or {} bytes",
                  planned.tree_count, planned.content_bytes);
    }
    git::diff_tree_entries(algorithm_, tree.base_content, tree.content, add_subtree);
    built.contents += tree.content;
    built.trees.push_back({.id = tree.id, .is_compressible = is_compressible});
    sizes.push_back(tree.content.size());
  });
  if (built.trees.size() != planned.tree_count) {
    throw Error(ErrorCode::corruption, "received {} trees in a piece of {}", built.trees.size(),
                planned.tree_count);
  }
  size_t offset = 0;
  for (size_t index = 0; index < sizes.size(); offset += sizes[index++]) {
    built.trees[index].content = ByteView(built.contents).substr(offset, sizes[index]);
  }
}

// Depth first, which is the order in which a checkout reads them.
void BundledTrees::collect_reached_trees(const git::ObjectId& root_tree) {
  absl::flat_hash_set<const BuiltTree*> visited;
  std::vector<const BuiltTree*> pending;
  const auto add_pending = [&](const git::ObjectId& id) {
    const auto tree = trees_by_id_.find(id);
    if (tree != trees_by_id_.end() && visited.insert(tree->second).second) {
      pending.push_back(tree->second);
    }
  };
  for (add_pending(root_tree); !pending.empty();) {
    const BuiltTree* tree = final_trees_.emplace_back(pending.back());
    pending.pop_back();
    const auto sibling_count = std::ssize(pending);
    for (const git::TreeEntry& entry : git::TreeView(algorithm_, tree->content)) {
      if (entry.is_tree()) {
        add_pending(entry.id);
      }
    }
    std::reverse(pending.begin() + sibling_count, pending.end());
  }
}

Bytes BundledTrees::list_external_subtrees() const {
  Bytes ids;
  for (const BuiltPiece& piece : built_pieces_) {
    for (const git::ObjectId& id : piece.added_subtrees) {
      if (!trees_by_id_.contains(id)) {
        ids += id.get_bytes();
      }
    }
  }
  return ids;
}

void BundledTrees::write_trees(
    PackWriter& writer, size_t thread_count,
    absl::FunctionRef<void(std::span<const git::PackIndexEntry>)> observe) const {
  const size_t run_count = (final_trees_.size() + kRunTreeCount - 1) / kRunTreeCount;
  thread_count = std::min(thread_count, choose_thread_count(final_trees_.size(), kTreesPerThread));
  run_on_workers<EntryRun>(run_count, thread_count, [&](size_t run_index, EntryRun& run) {
    run.remove_prefix(run.entries.size());
    const size_t end = std::min(final_trees_.size(), (run_index + 1) * kRunTreeCount);
    for (size_t index = run_index * kRunTreeCount; index < end; ++index) {
      const BuiltTree& tree = *final_trees_[index];
      const uint64_t offset = run.data.size();
      git::append_object_entry(run.data, git::ObjectType::tree, tree.content,
                               tree.is_compressible ? git::kFastCompression : git::kNoCompression);
      run.finish_entry(tree.id, offset);
    }
    writer.append_run(run.data, run.entries);
    observe(run.entries);
  });
}

}  // namespace weir::client
