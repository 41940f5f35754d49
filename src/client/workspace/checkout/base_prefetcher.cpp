#include "client/workspace/checkout/base_prefetcher.h"

#include "platform/machine_load.h"
#include "platform/memory_limit.h"
#include "platform/threads.h"

namespace weir::client {
namespace {

constexpr size_t kBatchSize = 64;
// The download of fewer files ends before the thread has gained anything.
constexpr size_t kMinChangeCount = 256;
constexpr uint64_t kMemoryDivisor = 4;
constexpr Milliseconds kLoadCheckInterval{5};

}  // namespace

void BasePrefetcher::prefetch_while(absl::FunctionRef<bool()> can_continue) {
  while (!is_finished() && can_continue()) {
    std::vector<size_t> indexes;
    for (; !is_finished() && indexes.size() < kBatchSize; ++next_index_) {
      const std::optional<IndexRecord>& record = changes_[next_index_]->old_record;
      if (record && record->get_stat().size <= kMaxRewrittenBytes) {
        remaining_bytes_ -= std::min<uint64_t>(remaining_bytes_, record->get_stat().size);
        indexes.push_back(next_index_);
      }
    }
    consumer_.prefetch_bases(indexes);
  }
}

// On a busy machine the second open of each file would delay the download, and other checkouts
// would evict the pages before their use.
void run_with_base_prefetch(std::span<FileChange* const> changes, BlobConsumer& consumer,
                            absl::FunctionRef<void()> download) {
  if (changes.size() < kMinChangeCount) {
    download();
    return;
  }
  BasePrefetcher prefetcher(changes, consumer, read_memory_limit_bytes() / kMemoryDivisor);
  const PeriodicTask task("base prefetch", kLoadCheckInterval, [&](const std::stop_token& stop) {
    prefetcher.prefetch_while([&] {
      return !stop.stop_requested() && count_runnable_threads() <= get_machine_core_count();
    });
  });
  download();
}

}  // namespace weir::client
