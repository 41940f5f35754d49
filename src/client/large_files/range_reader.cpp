#include "client/large_files/range_reader.h"

#include <algorithm>

#include "client/large_files/manifest_download.h"
#include "git/chunking/chunk.h"
#include "platform/threads.h"

namespace weir::client {
namespace {

// The batches that are not for reading ahead.
constexpr size_t kMinBatchCount = 4;
// The kernel issues the reads of one sequential reader on several threads, in any order.
constexpr uint64_t kMaxSequentialGapBytes = 2 * kMebibyte;

}  // namespace

LargeBlobReader::LargeBlobReader(const FetchContext& context, const git::ObjectId& id,
                                 uint64_t size, BatchBufferPool& buffers)
    : stop_callback_(context.remote.get_stop_token(), [this] { stop_source_.request_stop(); }),
      context_(context.with_stop_token(stop_source_.get_token())),
      id_(id),
      size_(size),
      buffers_(buffers) {}

LargeBlobReader::~LargeBlobReader() {
  stop_source_.request_stop();
}

void LargeBlobReader::read_at(uint64_t offset, MutableByteView output, size_t max_batch_count) {
  if (offset > size_ || output.size() > size_ - offset) {
    throw Error(ErrorCode::internal, "{} bytes at offset {} are past the end of blob {}",
                output.size(), offset, id_);
  }
  const uint64_t end_offset = offset + output.size();
  for (bool is_first = true; !output.empty(); is_first = false) {
    std::unique_lock lock(mutex_);
    load_manifest();
    // A sequential reader gets whole batches, even with no read ahead.
    const uint64_t extra_bytes = is_sequential(offset) ? sequential_bytes_ : 0;
    const size_t limit = find_chunk(std::min(size_, end_offset + extra_bytes) - 1) + 1;
    const auto [begin, batch] =
        *find_or_start_batch(find_chunk(offset), limit, std::launch::deferred);
    if (is_first) {
      sequential_bytes_ = is_sequential(offset) ? sequential_bytes_ + output.size() : 0;
      next_offset_ = end_offset;
      read_ahead(end_offset, std::clamp(max_batch_count, kMinBatchCount, kMaxBatchCount));
    }
    drop_old_batches();
    lock.unlock();
    const bool is_in_flight =
        batch.content.wait_for(Milliseconds(0)) == std::future_status::timeout;
    try {
      const size_t count =
          batch.content.get().copy(output.data(), output.size(), offset - offsets_[begin]);
      offset += count;
      output = output.subspan(count);
      count_returned_bytes(begin, count);
    } catch (const Error& error) {
      // The failed batch may be an old read-ahead, so it is dropped, and the reader waits for a new
      // request, unless it has just waited for the retries of this one.
      lock.lock();
      const auto failed = batches_.find(begin);
      if (failed != batches_.end()) {
        batches_.erase(failed);
      }
      if (!batch.is_read_ahead || (is_in_flight && is_outage(error.get_code()))) {
        throw;
      }
    }
  }
}

void LargeBlobReader::load_manifest() {
  if (!offsets_.empty()) {
    return;
  }
  manifest_ = download_verified_manifest(context_, id_);
  if (manifest_.compute_blob_size() != size_) {
    throw Error(ErrorCode::corruption, "blob {} has {} bytes, expected {}", id_,
                manifest_.compute_blob_size(), size_);
  }
  if (StoredChunks* stored = get_stored_chunks(context_)) {
    stored->add_manifest(id_, manifest_);
    stored->refresh_packs(id_.get_algorithm());
  }
  offsets_.push_back(0);
  for (const git::ChunkReference& chunk : manifest_.chunks) {
    offsets_.push_back(offsets_.back() + chunk.size);
  }
}

size_t LargeBlobReader::find_chunk(uint64_t offset) const {
  return std::ranges::upper_bound(offsets_, offset) - offsets_.begin() - 1;
}

LargeBlobReader::Batches::iterator LargeBlobReader::find_or_start_batch(size_t index, size_t limit,
                                                                        std::launch policy) {
  const auto next = batches_.upper_bound(index);
  if (next != batches_.begin() && std::prev(next)->second.end > index) {
    std::prev(next)->second.last_use = ++use_count_;
    return std::prev(next);
  }
  const size_t end = std::min(
      {find_batch_end(manifest_, index), limit, next == batches_.end() ? limit : next->first});
  const auto collect = [this, index, end] { return collect_batch(index, end); };
  return batches_.emplace_hint(next, index,
                               Batch{.end = end,
                                     .content = std::async(policy, collect),
                                     .is_read_ahead = policy == std::launch::async,
                                     .last_use = ++use_count_});
}

Bytes LargeBlobReader::collect_batch(size_t begin, size_t end) {
  ChunkCollector::Batch batch = buffers_.take_batch();
  ChunkCollector(context_, manifest_,
                 {.stored = get_stored_chunks(context_), .adds_to_stored = true}, progress_)
      .collect_batch(begin, end, batch);
  Bytes content = std::exchange(batch.content, {});
  buffers_.return_batch(std::move(batch));
  return content;
}

bool LargeBlobReader::is_sequential(uint64_t offset) const {
  return std::max(offset, next_offset_) - std::min(offset, next_offset_) <= kMaxSequentialGapBytes;
}

// The window is as long as the sequential run so far, so at most half of the bytes are wasted.
void LargeBlobReader::read_ahead(uint64_t end_offset, size_t max_batch_count) {
  const uint64_t window_bytes =
      std::min(sequential_bytes_, (max_batch_count - kMinBatchCount) * kBatchBytes);
  if (window_bytes < kBatchBytes) {
    return;
  }
  const uint64_t window_end = std::min(size_, end_offset + window_bytes);
  for (size_t index = find_chunk(end_offset); offsets_[index] < window_end;) {
    index = find_or_start_batch(index, manifest_.chunks.size(), std::launch::async)->second.end;
  }
}

void LargeBlobReader::count_returned_bytes(size_t begin, uint64_t byte_count) {
  const std::scoped_lock lock(mutex_);
  const auto batch = batches_.find(begin);
  if (batch == batches_.end()) {
    return;
  }
  batch->second.returned_bytes += byte_count;
  if (batch->second.returned_bytes >= offsets_[batch->second.end] - offsets_[begin]) {
    batches_.erase(batch);
  }
}

// Dropping a running read ahead waits for it, which bounds the number of threads.
void LargeBlobReader::drop_old_batches() {
  while (batches_.size() > kMaxBatchCount) {
    batches_.erase(std::ranges::min_element(
        batches_, {}, [](const Batches::value_type& entry) { return entry.second.last_use; }));
  }
}

void prefetch_large_blob(FetchContext& context, const git::ObjectId& id, size_t thread_count) {
  const git::Manifest manifest = download_verified_manifest(context, id);
  StoredChunks& stored = *get_stored_chunks(context);
  stored.refresh_packs(id.get_algorithm());
  TransferProgress progress;
  const ChunkCollector collector(context, manifest, {.stored = &stored, .adds_to_stored = true},
                                 progress);
  const std::vector<size_t> boundaries = find_batch_boundaries(manifest);
  run_on_threads(boundaries.size() - 1, thread_count, [&](size_t index) {
    const size_t begin = boundaries[index];
    const size_t end = boundaries[index + 1];
    if (!stored.has_chunks(std::span(manifest.chunks).subspan(begin, end - begin))) {
      ChunkCollector::Batch batch;
      collector.collect_batch(begin, end, batch);
    }
  });
}

}  // namespace weir::client
