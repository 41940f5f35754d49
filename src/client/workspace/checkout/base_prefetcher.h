// Reads the uncached old files of a checkout into the page cache while its download runs
// (journal/agent-critical-path.md).

#pragma once

#include <absl/functional/function_ref.h>

#include "client/fetch/blob_fetch.h"
#include "client/workspace/checkout/file_change.h"

namespace weir::client {

// Passes the changes to BlobConsumer::prefetch_bases(), in batches. Not thread-safe.
class BasePrefetcher {
 public:
  // `changes` are in the order of the request of `consumer`. Both must outlive this object. It
  // stops once the old files of the changes that it has passed have `max_bytes`.
  BasePrefetcher(std::span<FileChange* const> changes, BlobConsumer& consumer, uint64_t max_bytes)
      : changes_(changes), consumer_(consumer), remaining_bytes_(max_bytes) {}

  // Continues with the next files for as long as `can_continue` returns true.
  void prefetch_while(absl::FunctionRef<bool()> can_continue);

 private:
  bool is_finished() const { return next_index_ == changes_.size() || remaining_bytes_ == 0; }

  const std::span<FileChange* const> changes_;
  BlobConsumer& consumer_;
  uint64_t remaining_bytes_;
  size_t next_index_ = 0;
};

// Runs `download` on this thread, and a BasePrefetcher on another one until that returns.
void run_with_base_prefetch(std::span<FileChange* const> changes, BlobConsumer& consumer,
                            absl::FunctionRef<void()> download);

}  // namespace weir::client
