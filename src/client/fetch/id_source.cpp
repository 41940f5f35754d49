#include <algorithm>

#include "client/fetch/blob_source.h"
#include "wire/protocol.h"

namespace weir::client {
namespace {

// Hosts share a batch only if all of them choose the same boundaries.
constexpr size_t kSharedBatchSize = 256;
constexpr size_t kMinBatchSize = 64;
constexpr size_t kMaxBatchSize = 1024;
// A request by id knows the count of its blobs, and not their size.
constexpr size_t kMaxSmallTransferBlobCount = 1024;

wire::ObjectsRequest make_objects_request(BlobTransfer& transfer,
                                          const std::vector<size_t>& indexes) {
  const RequestedBlobs& blobs = transfer.get_blobs();
  wire::ObjectsRequest request{.algorithm = blobs.get_blob(indexes.front()).id.get_algorithm()};
  for (const size_t index : indexes) {
    request.objects.push_back(transfer.describe_blob(index));
  }
  return request;
}

// Each response resolves the first blob or rejects its delta, so the loop ends.
void fetch_batch(BlobTransfer& transfer, FetchContext& context, std::vector<size_t> indexes,
                 bool is_spread, BlobTransfer::Buffers& buffers) {
  const RequestedBlobs& blobs = transfer.get_blobs();
  while (!indexes.empty()) {
    const wire::ObjectsRequest objects = make_objects_request(transfer, indexes);
    const Bytes body = objects.encode();
    const wire::RequestedObject& first = objects.objects.front();
    RemoteRequest request{.endpoint = std::string(wire::kObjectsEndpoint), .body = body};
    if (is_spread) {
      request.affinity = compute_checksum(first.id.get_bytes());
    }
    const auto accept = [&](ByteView message) {
      transfer.receive_piece(message, buffers);
      if (blobs.is_pending(indexes.front()) &&
          !(first.base_id && blobs.is_delta_rejected(indexes.front()))) {
        throw Error(ErrorCode::corruption, "the response lacks the requested object {}", first.id);
      }
    };
    context.download(request, transfer.get_request().is_shared, buffers.message, accept);
    std::erase_if(indexes, [&](size_t index) { return !blobs.is_pending(index); });
  }
}

class IdSource final : public BlobSource {
 public:
  void supply_blobs(BlobTransfer& transfer) override {
    const std::vector<size_t> pending = transfer.get_blobs().list_pending();
    FetchContext context =
        transfer.get_context().for_transfer(pending.size() <= kMaxSmallTransferBlobCount);
    const size_t batch_size = transfer.get_request().is_shared
                                  ? kSharedBatchSize
                                  : std::clamp(pending.size() / transfer.get_thread_count() + 1,
                                               kMinBatchSize, kMaxBatchSize);
    const size_t batch_count = (pending.size() + batch_size - 1) / batch_size;
    transfer.run_downloads(context, batch_count, [&](size_t batch, BlobTransfer::Buffers& buffers) {
      const size_t end = std::min(pending.size(), (batch + 1) * batch_size);
      fetch_batch(transfer, context, {pending.begin() + batch * batch_size, pending.begin() + end},
                  batch_count > 1, buffers);
    });
  }
};

}  // namespace

std::unique_ptr<BlobSource> create_id_source() {
  return std::make_unique<IdSource>();
}

}  // namespace weir::client
