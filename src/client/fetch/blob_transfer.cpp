#include "client/fetch/blob_transfer.h"

#include <algorithm>

#include "client/fetch/workers.h"

namespace weir::client {
namespace {

// Enough to hide round trips on few cores. Past the maximum, file creation no longer scales.
constexpr size_t kMinThreadCount = 8;
constexpr size_t kMaxThreadCount = 16;

}  // namespace

BlobTransfer::BlobTransfer(FetchContext& context, const ObjectStore* store,
                           const BaseReader& read_base, const BlobRequest& request,
                           BlobConsumer& consumer, TransferProgress& progress)
    : context_(context),
      store_(store),
      request_(request),
      consumer_(consumer),
      progress_(progress),
      allows_deltas_(read_base != nullptr),
      thread_count_(request.thread_count != 0
                        ? request.thread_count
                        : std::clamp(get_core_count(), kMinThreadCount, kMaxThreadCount)),
      requested_(request.blobs),
      packs_(store ? std::make_unique<BlobPacks>(*store, requested_, request.bypasses_cache)
                   : nullptr),
      receiver_(requested_, packs_.get(), read_base, consumer, progress),
      large_blobs_(context, store, progress) {}

void BlobTransfer::run_downloads(const FetchContext& context, size_t count,
                                 absl::FunctionRef<void(size_t index, Buffers& buffers)> download) {
  const std::vector<RequestedBlobs::LargeBlob> large_blobs = requested_.take_large_blobs();
  // One thread receives at a time. More than one for each core would only add their buffers.
  const size_t thread_count = context.remote.uses_one_connection()
                                  ? std::min(thread_count_, large_blobs.size() + get_core_count())
                                  : thread_count_;
  run_on_workers<Buffers>(large_blobs.size() + count, thread_count,
                          [&](size_t task, Buffers& buffers) {
                            if (task < large_blobs.size()) {
                              fetch_large_blob(large_blobs[task]);
                            } else {
                              download(task - large_blobs.size(), buffers);
                            }
                          });
}

void BlobTransfer::fetch_large_blobs() {
  run_downloads(context_, 0, [](size_t, Buffers&) {});
}

void BlobTransfer::receive_piece(ByteView records, Buffers& buffers) {
  receiver_.receive(records, buffers);
}

void BlobTransfer::resolve_as_delivered(size_t index, uint64_t size) {
  if (requested_.try_resolve_without_pack(index)) {
    receiver_.count_blob(size);
  }
}

BlobFetchResult BlobTransfer::finish() {
  fetch_large_blobs();
  if (packs_) {
    packs_->commit();
  }
  BlobFetchResult result = receiver_.get_totals();
  result.missing = requested_.take_missing();
  return result;
}

void BlobTransfer::fetch_large_blob(const RequestedBlobs::LargeBlob& blob) {
  const git::ObjectId& id = requested_.get_blob(blob.index).id;
  try {
    large_blobs_.download(
        {.blob = {.id = id, .size = blob.size},
         .base_id = requested_.get_blob(blob.index).base_id,
         .open_base_file = [&] { return consumer_.open_base_file(blob.index); },
         .open_stream = [&] { return consumer_.open_stream(blob.index, blob.size); }});
    receiver_.count_blob(blob.size);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::expired) {
      throw;
    }
    requested_.add_missing({.id = id, .is_expired = true});
  }
}

}  // namespace weir::client
