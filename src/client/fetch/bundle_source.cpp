#include <algorithm>
#include <random>

#include "client/fetch/blob_source.h"
#include "util/text.h"
#include "wire/bundles.h"
#include "wire/protocol.h"

namespace weir::client {
namespace {

// Fewer blobs are requested by id at once, which saves the plan's round trip. Where hosts serve
// each other there is always a plan, since only that tells which of a few blobs are large enough to
// share.
constexpr size_t kMinBlobsForPlan = 128;
// Shared bundles also hold intermediate versions, which are mostly short deltas. A node plans a
// bundle for this client alone if they hold more than this many blobs for each requested one.
constexpr double kMaxSharedExcessFactor = 3;
// The same without a base, where a changed file is a whole blob and a delta to apply to it.
constexpr double kMaxSnapshotExcessFactor = 1.25;
// Bytes from other hosts cost the cluster nothing.
constexpr double kMaxPeerExcessFactor = 8;
// The smallest pieces come with the plan. Where hosts serve each other, that is only for those that
// are not worth a connection to another host.
constexpr uint64_t kMaxInlinedBytes = 512 * kKibibyte;
constexpr uint64_t kMaxPeerInlinedBytes = 128 * kKibibyte;
// From here on, a request for each excluded blob would leave the link idle.
constexpr Milliseconds kMinListRoundTripTime{15};
constexpr size_t kMaxRepeatedBlobDivisor = 32;
// Compression and deltas make this a few megabytes.
constexpr uint64_t kMaxSmallTransferContentBytes = 64 * kMebibyte;

// The cluster does not know the trees of a local commit, but may know their blobs. A node of
// release 0.5.0 has no bundles, and answers not_found too.
bool is_absence(const Error& error) {
  return error.get_code() == ErrorCode::not_found || error.get_code() == ErrorCode::expired;
}

// Returns a plan with no pieces if they would hold too many blobs that are not pending.
wire::BundlePlan request_plan(BlobTransfer& transfer, size_t needed_count, bool has_peers) {
  const auto scale_count = [&](double factor) {
    return static_cast<uint64_t>(static_cast<double>(needed_count) *
                                 (has_peers ? kMaxPeerExcessFactor : factor));
  };
  const BlobRequest& blobs = transfer.get_request();
  wire::BundleRequest request{
      .checkout = blobs.checkout.value(),
      .base_commit = blobs.base_commit,
      .target_commit = blobs.target_commit,
      .max_inlined_bytes = has_peers ? kMaxPeerInlinedBytes : kMaxInlinedBytes};
  request.checkout.allows_deltas &= transfer.allows_deltas();
  request.max_blob_count =
      scale_count(request.checkout.base_tree ? kMaxSharedExcessFactor : kMaxSnapshotExcessFactor);
  const Bytes body = request.encode();
  try {
    auto plan = transfer.get_context().remote.download_message<wire::BundlePlan>(
        {.endpoint = std::string(wire::kBundlePlanEndpoint), .body = body});
    if (plan.count_blobs() > scale_count(kMaxSharedExcessFactor)) {
      plan.pieces.clear();
    }
    return plan;
  } catch (const Error& error) {
    if (!is_absence(error) && error.get_code() != ErrorCode::limit_exceeded) {
      throw;
    }
    return {};
  }
}

// Resolves the pending large blobs that the bundles of `plan` exclude. Returns the indexes and the
// sizes of the other pending ones.
std::vector<std::pair<size_t, uint64_t>> take_excluded_blobs(RequestedBlobs& blobs,
                                                             const wire::BundlePlan& plan) {
  std::vector<std::pair<size_t, uint64_t>> excluded;
  absl::flat_hash_set<size_t> added_indexes;
  for (const wire::LargeBlob& blob : plan.excluded_blobs) {
    const std::optional<size_t> index = blobs.find_pending(blob.id);
    if (index && blob.size >= wire::kLargeBlobBytes) {
      blobs.resolve_as_large(*index, blob.size);
    } else if (index && added_indexes.insert(*index).second) {
      excluded.emplace_back(*index, blob.size);
    }
  }
  return excluded;
}

// Adds a piece to `plan` for each pending blob that its bundles exclude. Hosts share those pieces,
// and each is on one node, so only a client of distant nodes asks for several at once.
void add_excluded_blobs(BlobTransfer& transfer, bool has_peers, wire::BundlePlan& plan) {
  const auto excluded = take_excluded_blobs(transfer.get_blobs(), plan);
  const size_t bundled_count = plan.pieces.size();
  const bool is_distant =
      transfer.get_context().remote.get_round_trip_time() > kMinListRoundTripTime;
  const size_t max_length =
      has_peers || !is_distant
          ? 1
          : std::min(wire::kMaxBlobListLength, excluded.size() / transfer.get_thread_count() + 1);
  for (size_t next = 0; next < excluded.size();) {
    std::vector<wire::RequestedObject> list;
    uint64_t content_bytes = 0;
    do {
      list.push_back(transfer.describe_blob(excluded[next].first));
      content_bytes += excluded[next++].second;
    } while (next < excluded.size() && list.size() < max_length &&
             content_bytes + excluded[next].second <= wire::kMaxBlobListBytes);
    plan.pieces.push_back({.key = list.size() == 1 ? wire::encode_single_blob_key(list.front())
                                                   : wire::encode_blob_list_key(list),
                           .content_bytes = content_bytes});
  }
  // A host passes on only whole pieces, so a long one at the end would delay each level of hosts.
  const auto first_added = plan.pieces.begin() + static_cast<ptrdiff_t>(bundled_count);
  std::ranges::stable_sort(first_added, plan.pieces.end(), std::greater(),
                           &wire::BundlePiece::content_bytes);
  std::ranges::rotate(plan.pieces, first_added);
}

// The blobs of a damaged piece stay pending.
void receive_inlined_piece(BlobTransfer& transfer, ByteView records,
                           BlobTransfer::Buffers& buffers) {
  try {
    transfer.receive_piece(records, buffers, {.is_chained = true});
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::corruption) {
      throw;
    }
  }
}

// A transfer that stages needs one copy anyway, and one with a store shares its packs.
bool stores_pieces(const BlobTransfer& transfer) {
  return transfer.is_staging() ||
         (transfer.get_store() == nullptr && transfer.get_context().keeps_copies());
}

void download_piece(BlobTransfer& transfer, FetchContext& context, const RemoteRequest& request,
                    BlobTransfer::Buffers& buffers) {
  bool is_receiving = false;
  try {
    context.download_piece(
        request, stores_pieces(transfer), buffers.message, [&](const PieceView& piece) {
          is_receiving = true;
          transfer.receive_piece(piece.content, buffers, {.is_chained = true, .file = piece.file});
          is_receiving = false;
        });
  } catch (const Error& error) {
    // A piece whose objects have expired or are unreadable leaves its blobs pending.
    if (is_receiving || !is_absence(error)) {
      throw;
    }
  }
}

void fetch_pieces(BlobTransfer& transfer, std::span<const wire::BundlePiece> pieces) {
  std::vector<RemoteRequest> requests;
  uint64_t content_bytes = 0;
  std::vector<ByteView> inlined;
  for (const wire::BundlePiece& piece : pieces) {
    if (!piece.inlined.empty()) {
      inlined.emplace_back(piece.inlined);
      continue;
    }
    content_bytes += piece.content_bytes;
    requests.push_back(
        {.endpoint = fmt::format("{}/{}", wire::kBundlePieceEndpoint, encode_hex(piece.key)),
         .affinity = wire::compute_piece_affinity(piece.key)});
  }
  FetchContext context =
      transfer.get_context().for_transfer(content_bytes <= kMaxSmallTransferContentBytes);
  const std::unique_ptr<Prefetch> prefetch = context.prefetch(requests);
  if (!prefetch) {
    // The first clients then wait for different pieces, which the nodes build in parallel.
    std::ranges::shuffle(requests, std::minstd_rand(std::random_device()()));
  }
  transfer.run_downloads(
      context, requests.size() + inlined.size(), [&](size_t index, BlobTransfer::Buffers& buffers) {
        if (index < requests.size()) {
          download_piece(transfer, context, requests[index], buffers);
        } else {
          receive_inlined_piece(transfer, inlined[index - requests.size()], buffers);
        }
      });
}

class BundleSource final : public BlobSource {
 public:
  void supply_blobs(BlobTransfer& transfer) override {
    const BlobRequest& request = transfer.get_request();
    const size_t pending_count = transfer.get_blobs().list_pending().size();
    const bool is_small = pending_count < kMinBlobsForPlan;
    if (is_small && (!request.checkout || transfer.get_context().find_peers() == nullptr)) {
      return;
    }
    transfer.get_context().remote.discover_nodes();
    if (!request.checkout) {
      return;
    }
    // A small transfer starts the daemon only if a piece is not inlined.
    const bool has_peers = is_small || transfer.get_context().find_tracker_affinity().has_value();
    // The pieces would repeat what earlier sources have supplied.
    const size_t supplied_count = transfer.get_blobs().get_distinct_count() - pending_count;
    if (!has_peers && (request.has_many_moves ||
                       supplied_count > request.blobs.size() / kMaxRepeatedBlobDivisor)) {
      return;
    }
    wire::BundlePlan plan =
        request_plan(transfer, request.blobs.size() - supplied_count, has_peers);
    add_excluded_blobs(transfer, has_peers, plan);
    fetch_pieces(transfer, plan.pieces);
  }
};

}  // namespace

std::unique_ptr<BlobSource> create_bundle_source() {
  return std::make_unique<BundleSource>();
}

}  // namespace weir::client
