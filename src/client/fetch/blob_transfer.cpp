#include "client/fetch/blob_transfer.h"

#include <algorithm>

#include "client/fetch/workers.h"
#include "platform/mapped_pages.h"
#include "platform/memory_limit.h"

namespace weir::client {
namespace {

// Enough to hide round trips on few cores. Past the maximum, file creation no longer scales.
constexpr size_t kMinThreadCount = 8;
constexpr size_t kMaxThreadCount = 16;
// A transfer that stages its blobs only copies bytes, so near nodes need few connections.
constexpr size_t kMinStagingThreadCount = 4;
constexpr size_t kMaxStagingThreadCount = 8;
constexpr Milliseconds kMaxStagingRoundTripTime{5};
// Consecutive blobs are mostly files of one directory.
constexpr size_t kStagedBlobsPerTask = 64;
// Each may hold a descriptor, of which a process has 1,024 by default.
constexpr size_t kMaxOpenBaseCount = 384;
// A thread waits for the disk if the old files are not cached.
constexpr size_t kDeliveryThreadsPerCore = 2;
// The manifests of a group of large blobs are in memory together, at about 1 MB for each gigabyte.
constexpr uint64_t kLargeBlobGroupBytes = 16 * kGibibyte;

size_t count_next_group(std::span<const RequestedBlobs::LargeBlob> blobs) {
  size_t count = 0;
  for (uint64_t size = 0; count < blobs.size() && size < kLargeBlobGroupBytes; ++count) {
    size += blobs[count].size;
  }
  return count;
}

}  // namespace

BlobTransfer::BlobTransfer(FetchContext& context, const ObjectStore* store,
                           const BaseReader& read_base, const BlobRequest& request,
                           BlobConsumer& consumer, TransferProgress& progress)
    : context_(context),
      store_(store),
      request_(request),
      consumer_(consumer),
      progress_(progress),
      read_base_(read_base),
      thread_count_(request.thread_count != 0
                        ? request.thread_count
                        : std::clamp(get_core_count(), kMinThreadCount, kMaxThreadCount)),
      requested_(request.blobs),
      packs_(store ? std::make_unique<BlobPacks>(*store, requested_, request.bypasses_cache)
                   : nullptr),
      receiver_(requested_, packs_.get(), read_base, consumer, progress),
      large_blobs_(context, store, progress) {
  reset_spool();
}

RequestedObject BlobTransfer::describe_blob(size_t index) const {
  RequestedObject blob = requested_.get_blob(index);
  if (blob.base_id && (!allows_deltas() || requested_.is_delta_rejected(index) ||
                       (store_ != nullptr && !store_->contains(*blob.base_id)))) {
    blob.base_id.reset();
  }
  return blob;
}

void BlobTransfer::run_downloads(const FetchContext& context, size_t count,
                                 absl::FunctionRef<void(size_t index, Buffers& buffers)> download) {
  const std::vector<RequestedBlobs::LargeBlob> large_blobs = requested_.take_large_blobs();
  size_t thread_count = thread_count_;
  if (context.remote.uses_one_connection()) {
    // One thread receives at a time. More than one for each core would only add their buffers.
    thread_count = std::min(thread_count, large_blobs.size() + get_core_count());
  } else if (is_staging_ && context.remote.get_round_trip_time() <= kMaxStagingRoundTripTime) {
    thread_count = std::min(
        thread_count, std::clamp(get_core_count(), kMinStagingThreadCount, kMaxStagingThreadCount));
  }
  // The other downloads run beside the last group.
  std::span rest(large_blobs);
  do {
    const std::span group = rest.first(count_next_group(rest));
    rest = rest.subspan(group.size());
    std::vector<LargeBlobRequest> requests;
    for (const RequestedBlobs::LargeBlob& blob : group) {
      requests.push_back(describe_large_blob(blob));
    }
    const std::unique_ptr<Prefetch> prefetch = large_blobs_.prefetch(requests);
    run_on_workers<Buffers>(requests.size() + (rest.empty() ? count : 0), thread_count,
                            [&](size_t task, Buffers& buffers) {
                              if (task < requests.size()) {
                                fetch_large_blob(requests[task]);
                              } else {
                                download(task - requests.size(), buffers);
                              }
                            });
  } while (!rest.empty());
}

void BlobTransfer::fetch_large_blobs() {
  run_downloads(context_, 0, [](size_t, Buffers&) {});
}

void BlobTransfer::receive_piece(ByteView records, Buffers& buffers, const PieceOptions& options) {
  large_blobs_.release_buffers();  // run_downloads() has started the last large blob by now.
  std::vector<size_t> staged_indexes;
  const auto try_defer = [&](const ReceivedEntry& entry, std::optional<size_t> index) {
    const bool is_complete = index && (!options.is_chained || !entry.base_id ||
                                       entry.base_id == requested_.get_blob(*index).base_id);
    if (is_complete ? !is_staging_ : !options.is_chained) {
      return false;
    }
    spool_->add_entry(entry, options.file, buffers.batch);
    if (options.is_chained) {
      has_chained_entries_ = true;
    } else {
      staged_indexes.push_back(*index);
    }
    return true;
  };
  receiver_.receive(records, buffers, try_defer);
  spool_->flush_batch(buffers.batch);
  if (options.file) {
    release_mapped_pages(options.file->get_data());
  }
  for (const size_t index : staged_indexes) {
    if (!try_stage_blob(index, buffers.base)) {
      requested_.reject_delta(index);
    }
  }
}

void BlobTransfer::resolve_as_delivered(size_t index, uint64_t size) {
  if (requested_.try_resolve_without_pack(index)) {
    receiver_.count_blob(size);
  }
}

void BlobTransfer::resolve_chains() {
  if (!has_chained_entries_.exchange(false)) {
    return;
  }
  Bytes buffer;
  for (const size_t index : requested_.list_pending()) {
    try_stage_blob(index, buffer);
  }
  if (!is_staging_) {
    deliver_staged_blobs();
  }
}

void BlobTransfer::commit_blobs() {
  fetch_large_blobs();
  if (packs_) {
    packs_->commit();
  }
}

BlobFetchResult BlobTransfer::take_result() {
  BlobFetchResult result = receiver_.get_totals();
  result.missing = requested_.take_missing();
  return result;
}

void BlobTransfer::unstage_blobs_without_base() {
  Bytes buffer;
  for (size_t index = 0; index < staged_chains_.size(); ++index) {
    EntrySpool::Chain& chain = staged_chains_[index];
    if (!chain.empty() && chain.back()->base_id && !has_base(index, *chain.back(), buffer)) {
      chain.clear();
      requested_.reopen(index);
      requested_.reject_delta(index);
    }
  }
}

void BlobTransfer::finish_staging() {
  is_staging_ = false;
  large_blobs_.release_buffers();
  release_free_memory();  // The buffers of the download threads.
  deliver_staged_blobs();
}

// A transfer that does not stage tries the base at once, and fetches the blob whole if it is wrong.
bool BlobTransfer::has_base(size_t index, const EntrySpool::Item& item, Bytes& buffer) const {
  if (item.base_id == requested_.get_blob(index).base_id &&
      (!is_staging_ || consumer_.has_base(index, item.base_size))) {
    return true;
  }
  try {
    return read_base_ && read_base_(*item.base_id, buffer);
  } catch (const Error&) {
    return false;  // The stored base is damaged.
  }
}

bool BlobTransfer::try_stage_blob(size_t index, Bytes& buffer) {
  EntrySpool::Chain chain = spool_->find_chain(
      requested_.get_blob(index).id,
      [&](const EntrySpool::Item& item) { return has_base(index, item, buffer); });
  if (chain.empty() || !requested_.try_resolve(index)) {
    return false;
  }
  if (is_staging_) {
    consumer_.expect_blob(index, chain.front()->content_size);
  }
  staged_chains_[index] = std::move(chain);
  return true;
}

// Long blobs get their share of the cores and no more, since each thread touches buffers of their
// size. They run beside the short ones, which keep the cores busy while they wait for the disk.
void BlobTransfer::deliver_staged_blobs() {
  std::vector<size_t> long_indexes;
  std::vector<size_t> short_indexes;
  uint64_t long_bytes = 0;
  uint64_t total_bytes = 0;
  for (size_t index = 0; index < staged_chains_.size(); ++index) {
    if (const EntrySpool::Chain& chain = staged_chains_[index]; !chain.empty()) {
      const uint64_t size = std::max(chain.front()->content_size, chain.back()->base_size);
      const bool is_long = size >= LongBlobBuffers::kMinBlobBytes;
      (is_long ? long_indexes : short_indexes).push_back(index);
      long_bytes += is_long ? size : 0;
      total_bytes += size;
    }
  }
  const size_t core_count = get_core_count();
  const auto deliver_long_blobs = [&] {
    const size_t core_share = 1 + core_count * long_bytes / total_bytes;
    deliver_chains(long_indexes, /*blobs_per_task=*/1,
                   std::min(core_share, LongBlobBuffers::get_capacity()));
    receiver_.release_long_buffers();
    release_free_memory();
  };
  const auto deliver_short_blobs = [&] {
    const size_t thread_count = std::min(thread_count_, kDeliveryThreadsPerCore * core_count);
    deliver_chains(short_indexes,
                   std::clamp<size_t>(kMaxOpenBaseCount / thread_count, 1, kStagedBlobsPerTask),
                   thread_count);
  };
  const size_t task_count = long_indexes.empty() ? 1 : 2;
  run_on_threads(task_count, task_count,
                 [&](size_t task) { task == 0 ? deliver_short_blobs() : deliver_long_blobs(); });
  reset_spool();
}

void BlobTransfer::deliver_chains(std::span<const size_t> indexes, size_t blobs_per_task,
                                  size_t thread_count) {
  const auto deliver_task = [&](size_t task, RecordReceiver::Buffers& buffers) {
    const std::span rest = indexes.subspan(task * blobs_per_task);
    const std::span task_indexes = rest.first(std::min(rest.size(), blobs_per_task));
    std::vector<size_t> delta_indexes;
    std::ranges::copy_if(task_indexes, std::back_inserter(delta_indexes), [&](size_t index) {
      return staged_chains_[index].back()->base_id.has_value();
    });
    consumer_.open_bases(delta_indexes);
    for (const size_t index : task_indexes) {
      const EntrySpool::Chain& chain = staged_chains_[index];
      const auto read_entry = [&](size_t depth) {
        return spool_->read_entry(*chain[depth], buffers.message);
      };
      requested_.reopen(index);
      receiver_.receive_chain(index, chain.size(), read_entry, buffers);
    }
    consumer_.close_bases();
    receiver_.flush_run(buffers);
  };
  run_on_workers<RecordReceiver::Buffers>((indexes.size() + blobs_per_task - 1) / blobs_per_task,
                                          std::min(thread_count_, thread_count), deliver_task);
}

void BlobTransfer::reset_spool() {
  staged_chains_.assign(request_.blobs.size(), {});
  spool_.emplace(request_.spool_directory);
}

LargeBlobRequest BlobTransfer::describe_large_blob(const RequestedBlobs::LargeBlob& blob) {
  const RequestedObject& requested = requested_.get_blob(blob.index);
  return {.blob = {.id = requested.id, .size = blob.size},
          .base_id = requested.base_id,
          .trusts_base_file = [this, blob] { return consumer_.trusts_base_file(blob.index); },
          .open_base_file = [this, blob] { return consumer_.open_base_file(blob.index); },
          .open_stream = [this, blob] { return consumer_.open_stream(blob.index, blob.size); }};
}

void BlobTransfer::fetch_large_blob(const LargeBlobRequest& request) {
  try {
    large_blobs_.download(request);
    receiver_.count_blob(request.blob.size);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::expired) {
      throw;
    }
    requested_.add_missing({.id = request.blob.id, .is_expired = true});
  }
}

}  // namespace weir::client
