#pragma once

#include "client/fetch/blob_fetch.h"

namespace weir::client {

class BlobTransfer;

// A fetch in two steps, which stores nothing. The first gets every byte from the network. The
// second applies, hashes and delivers each small blob, in the order of the request.
class StagedFetch {
 public:
  // Runs the first step. Large blobs are streamed to `consumer` already. For the others it calls
  // only has_base() and expect_blob(). The references must outlive this object.
  StagedFetch(FetchContext context, BaseReader read_base, BlobRequest request,
              BlobConsumer& consumer, TransferProgress& progress);
  StagedFetch(StagedFetch&&) = delete;
  ~StagedFetch();

  const BlobRequest& get_request() const { return request_; }
  // Returns the blobs that the cluster cannot supply, unless an earlier call has returned them.
  std::vector<MissingObject> take_missing();

  // Asks the consumer again for the base of each delta, and fetches whole the blobs that lack it.
  void check_bases();

  // Runs the second step, once. It needs the network only for a blob that does not match its id.
  BlobFetchResult deliver_blobs();

 private:
  FetchContext context_;
  const BaseReader read_base_;
  const BlobRequest request_;
  const std::unique_ptr<BlobTransfer> transfer_;
};

}  // namespace weir::client
