#include "client/fetch/staged_fetch.h"

#include "client/fetch/blob_source.h"

namespace weir::client {
namespace {

void fetch_pending_by_id(BlobTransfer& transfer) {
  if (transfer.get_blobs().has_pending()) {
    create_id_source()->supply_blobs(transfer);
  }
}

}  // namespace

StagedFetch::StagedFetch(FetchContext context, BaseReader read_base, BlobRequest request,
                         BlobConsumer& consumer, TransferProgress& progress)
    : context_(std::move(context)),
      read_base_(std::move(read_base)),
      request_(std::move(request)),
      transfer_(std::make_unique<BlobTransfer>(context_, nullptr, read_base_, request_, consumer,
                                               progress)) {
  transfer_->start_staging();
  fetch_from_sources(*transfer_);
}

StagedFetch::~StagedFetch() = default;

std::vector<MissingObject> StagedFetch::take_missing() {
  return transfer_->get_blobs().take_missing();
}

void StagedFetch::check_bases() {
  transfer_->unstage_blobs_without_base();
  fetch_pending_by_id(*transfer_);
}

BlobFetchResult StagedFetch::deliver_blobs() {
  transfer_->finish_staging();
  fetch_pending_by_id(*transfer_);
  transfer_->commit_blobs();
  return transfer_->take_result();
}

}  // namespace weir::client
