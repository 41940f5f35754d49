#include <algorithm>
#include <random>

#include "client/fetch/blob_source.h"
#include "util/text.h"
#include "wire/protocol.h"
#include "wire/swarm.h"

namespace weir::client {
namespace {

// Fewer blobs are requested by id at once, which saves the plan's round trip.
constexpr size_t kMinBlobsForPlan = 128;
// A plan that has more than this many blobs for each requested one is not followed.
constexpr uint64_t kMaxPlanExcessFactor = 2;
constexpr size_t kMaxRepeatedBlobDivisor = 32;
// Bytes from other hosts cost the cluster nothing.
constexpr uint64_t kMaxSharedPlanExcessFactor = 8;
constexpr Milliseconds kSharedPlanStallTimeout = std::chrono::seconds(4);
// Compression and deltas make this a few megabytes.
constexpr uint64_t kMaxSmallTransferContentBytes = 64 * kMebibyte;

bool is_absence(const Error& error) {
  return error.get_code() == ErrorCode::not_found || error.get_code() == ErrorCode::expired;
}

wire::CheckoutPlan request_plan(BlobTransfer& transfer, std::optional<uint64_t> tracker) {
  Remote& remote = transfer.get_context().remote;
  wire::CheckoutRequest checkout = *transfer.get_request().checkout;
  checkout.allows_deltas &= transfer.allows_deltas();
  const Bytes body = checkout.encode();
  try {
    return tracker ? wire::CheckoutPlan::decode(remote.call_owner(
                         wire::kSharedPlanEndpoint, body, *tracker, kSharedPlanStallTimeout))
                   : remote.download_message<wire::CheckoutPlan>(
                         {.endpoint = std::string(wire::kCheckoutPlanEndpoint), .body = body});
  } catch (const Error& error) {
    // The cluster does not know the trees of a local commit, but may know their blobs.
    if (!is_absence(error) && error.get_code() != ErrorCode::limit_exceeded) {
      throw;
    }
    return {};
  }
}

void fetch_slices(BlobTransfer& transfer, std::span<const wire::CheckoutSlice> slices,
                  bool is_shared) {
  // A group leaves its bases to the request. Other hosts get a slice by its key alone.
  net::Headers headers;
  const auto has_base = [](const RequestedBlob& blob) { return blob.base_id.has_value(); };
  if (!is_shared && std::ranges::any_of(transfer.get_request().blobs, has_base)) {
    headers.set(wire::kDeltaGroupsHeader, "1");
  }
  std::vector<RemoteRequest> requests;
  uint64_t content_bytes = 0;
  for (const wire::CheckoutSlice& slice : slices) {
    content_bytes += slice.content_bytes;
    requests.push_back(
        {.endpoint = fmt::format("{}/{}", wire::kCheckoutSliceEndpoint, encode_hex(slice.key)),
         .affinity = slice.affinity,
         .headers = headers});
  }
  FetchContext context =
      transfer.get_context().for_transfer(content_bytes <= kMaxSmallTransferContentBytes);
  const std::unique_ptr<Prefetch> prefetch = context.prefetch(requests);
  if (!prefetch) {
    // Neighbouring slices share a node and a directory, and the fleet asks for the same ones.
    std::ranges::shuffle(requests, std::minstd_rand(std::random_device()()));
  }
  transfer.run_downloads(
      context, requests.size(), [&](size_t index, BlobTransfer::Buffers& buffers) {
        bool is_receiving = false;
        try {
          context.download(requests[index], is_shared, buffers.message, [&](ByteView message) {
            is_receiving = true;
            transfer.receive_piece(message, buffers);
            is_receiving = false;
          });
        } catch (const Error& error) {
          // A slice whose trees have expired leaves its blobs pending.
          if (is_receiving || !is_absence(error)) {
            throw;
          }
        }
      });
}

class SliceSource final : public BlobSource {
 public:
  void supply_blobs(BlobTransfer& transfer) override {
    const BlobRequest& request = transfer.get_request();
    RequestedBlobs& blobs = transfer.get_blobs();
    const size_t pending_count = blobs.list_pending().size();
    if (pending_count < kMinBlobsForPlan) {
      return;
    }
    transfer.get_context().remote.discover_nodes();
    if (!request.checkout) {
      return;
    }
    const std::optional<uint64_t> tracker = transfer.get_context().find_tracker_affinity();
    // The slices would repeat what earlier sources have supplied.
    const size_t supplied_count = blobs.get_distinct_count() - pending_count;
    if (!tracker && (request.has_many_moves ||
                     supplied_count > request.blobs.size() / kMaxRepeatedBlobDivisor)) {
      return;
    }
    const wire::CheckoutPlan plan = request_plan(transfer, tracker);
    for (const wire::LargeBlob& blob : plan.large_blobs) {
      if (const std::optional<size_t> index = blobs.find_pending(blob.id)) {
        blobs.resolve_as_large(*index, blob.size);
      }
    }
    const uint64_t excess_factor = tracker ? kMaxSharedPlanExcessFactor : kMaxPlanExcessFactor;
    if (plan.count_blobs() <= excess_factor * (request.blobs.size() - supplied_count)) {
      fetch_slices(transfer, plan.slices, tracker.has_value());
    }
  }
};

}  // namespace

std::unique_ptr<BlobSource> create_slice_source() {
  return std::make_unique<SliceSource>();
}

}  // namespace weir::client
