// The sources of a blob fetch. blob_fetch.cpp asks them in order, and each supplies what it can of
// the blobs that the earlier ones have left pending. The last one resolves every blob, so the
// others are only optimisations.

#pragma once

#include "client/fetch/blob_transfer.h"

namespace weir::client {

// One object serves one transfer, and lives until that has ended.
class BlobSource {
 public:
  virtual ~BlobSource() = default;

  // Called only while some blob of `transfer` is pending. An exception ends the fetch.
  virtual void supply_blobs(BlobTransfer& transfer) = 0;
  // Called once the transfer has succeeded, and its blobs are visible in its store.
  virtual void finish_transfer(BlobTransfer& /*transfer*/) {}
};

// Asks the sources in order, and commits the blobs of `transfer`.
void fetch_from_sources(BlobTransfer& transfer);

// The packs and stored responses of the host store, which must not be null. Commands that ask for
// overlapping blobs at once take turns, so only the first downloads those.
std::unique_ptr<BlobSource> create_host_store_source();
// The pieces that followers have fetched into the host store, which must not be null.
std::unique_ptr<BlobSource> create_followed_piece_source();
// The bundles of the plan for BlobRequest::checkout, from other hosts or from nodes.
std::unique_ptr<BlobSource> create_bundle_source();
// Requests by id, in batches.
std::unique_ptr<BlobSource> create_id_source();

}  // namespace weir::client
