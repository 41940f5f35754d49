#include "server/bundles/piece_inlining.h"

#include <algorithm>
#include <numeric>

#include "platform/threads.h"
#include "util/blocking.h"

namespace weir::server {
namespace {

// The pieces that one request loads at once. Most loads are waits for other nodes.
constexpr size_t kLoadThreadCount = 8;
constexpr uint64_t kMaxInlinedBytes = kMebibyte;
// A voter builds a piece of up to this estimated size for less than a request to its owner costs.
constexpr uint64_t kMaxSmallPieceBytes = 64 * kKibibyte;

// As for a piece of deltas or of compressed text.
uint64_t estimate_size(const wire::BundlePiece& piece) {
  constexpr uint64_t kBytesPerBlob = 64;
  constexpr uint64_t kContentDivisor = 4;
  return piece.tree_count > 0
             ? piece.edit_bytes
             : piece.blob_count * kBytesPerBlob + piece.content_bytes / kContentDivisor;
}

// Returns the indexes of the smallest pieces that are expected to fit in `limit_bytes`.
std::vector<size_t> list_smallest_pieces(const wire::BundlePlan& plan, uint64_t limit_bytes) {
  std::vector<size_t> indexes(plan.pieces.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::sort(indexes, {}, [&](size_t index) { return estimate_size(plan.pieces[index]); });
  uint64_t total_bytes = 0;
  const auto end = std::ranges::find_if(indexes, [&](size_t index) {
    total_bytes += estimate_size(plan.pieces[index]);
    return total_bytes > limit_bytes;
  });
  indexes.erase(end, indexes.end());
  return indexes;
}

// The client learns of a piece that cannot be built when it asks for that piece.
std::optional<PieceContent> try_get_piece(PieceSupplier& supplier, Repository& repository,
                                          const wire::BundlePiece& planned) {
  try {
    ServablePiece piece = ServablePiece::open(repository, planned.key);
    piece.is_small = estimate_size(planned) <= kMaxSmallPieceBytes;
    return supplier.get_piece(piece);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::not_found && error.get_code() != ErrorCode::expired) {
      throw;
    }
    return std::nullopt;
  }
}

}  // namespace

uint64_t inline_pieces(PieceSupplier& supplier, Repository& repository,
                       const wire::BundleRequest& request, wire::BundlePlan& plan) {
  const uint64_t limit_bytes = std::min(request.max_inlined_bytes, kMaxInlinedBytes);
  const std::vector<size_t> smallest = list_smallest_pieces(plan, limit_bytes);
  std::vector<size_t> missing = smallest;
  std::erase_if(missing, [&](size_t index) {
    const wire::BundlePiece& piece = plan.pieces[index];
    return !piece.inlined.empty() || supplier.has_piece(repository, piece.key);
  });
  absl::flat_hash_map<size_t, std::optional<PieceContent>> loaded;
  for (const size_t index : missing) {
    loaded.emplace(index, std::nullopt);
  }
  if (!missing.empty()) {
    const BlockingScope blocking;
    run_on_threads(missing.size(), kLoadThreadCount, [&](size_t task) {
      const size_t index = missing[task];
      loaded.at(index) = try_get_piece(supplier, repository, plan.pieces[index]);
    });
  }

  std::vector<Bytes> cached(plan.pieces.size());
  for (size_t index = 0; index < cached.size(); ++index) {
    cached[index].swap(plan.pieces[index].inlined);
  }
  uint64_t inlined_bytes = 0;
  for (const size_t index : smallest) {
    wire::BundlePiece& piece = plan.pieces[index];
    if (!cached[index].empty()) {
      piece.inlined = std::move(cached[index]);
      inlined_bytes += piece.inlined.size();
      continue;
    }
    const std::optional<PieceContent> content =
        loaded.contains(index) ? loaded.at(index) : try_get_piece(supplier, repository, piece);
    if (content && inlined_bytes + content->get_size() <= limit_bytes) {
      MemorySink sink(piece.inlined);
      content->write_to(sink);
      inlined_bytes += content->get_size();
    }
  }
  return inlined_bytes;
}

}  // namespace weir::server
