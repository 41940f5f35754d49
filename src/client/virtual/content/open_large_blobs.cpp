#include "client/virtual/content/open_large_blobs.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "git/hasher.h"

namespace weir::client {
namespace {

// This many blobs stay open until they are idle, even if they are served or take much space.
constexpr size_t kMinOpenBlobCount = 7;
constexpr size_t kMaxOpenBlobCount = 256;
// The remote blobs that are being read divide these batches among them.
constexpr size_t kTotalBatchCount = 8 * LargeBlobReader::kMaxBatchCount;
constexpr std::chrono::seconds kActiveTime{2};
constexpr std::chrono::minutes kIdleTime{1};
constexpr uint64_t kWindowBytes = 64 * kMebibyte;

}  // namespace

struct OpenLargeBlobs::Blob {
  Blob(const git::ObjectId& blob_id, uint64_t blob_size) : id(blob_id), size(blob_size) {}

  bool is_downloading(Clock::time_point now) const {
    return !is_extracted && served_bytes < size && now - last_read_time < kActiveTime;
  }

  const git::ObjectId id;
  const uint64_t size;

  // One of the two sources is set under `mutex`, and is constant from then on.
  std::mutex mutex;
  std::optional<File> extracted_file;
  std::optional<LargeBlobReader> remote_reader;

  // For a stored blob that the disk has no space to extract. Guarded by `mutex`.
  bool is_stored = false;
  uint64_t window_offset = 0;
  Bytes window;  // Empty until the cluster has failed to supply the blob.

  // Guarded by OpenLargeBlobs::mutex_.
  bool is_extracted = false;
  uint64_t served_bytes = 0;
  Clock::time_point last_read_time;
};

void OpenLargeBlobs::read_at(const git::ObjectId& id, uint64_t blob_size, uint64_t offset,
                             MutableByteView output) {
  std::unique_lock lock(mutex_);
  const auto position = std::ranges::find_if(
      blobs_, [&](const auto& other) { return other->id == id && other->size == blob_size; });
  if (position == blobs_.end()) {
    blobs_.push_front(std::make_shared<Blob>(id, blob_size));
  } else {
    blobs_.splice(blobs_.begin(), blobs_, position);
  }
  const std::shared_ptr<Blob> blob = blobs_.front();
  // A read of a blob that was served whole starts another pass.
  blob->served_bytes = (blob->served_bytes % blob_size) + output.size();
  blob->last_read_time = Clock::now();
  const size_t download_count = std::ranges::count_if(blobs_, [&](const auto& other) {
    return other == blob || other->is_downloading(blob->last_read_time);
  });
  lock.unlock();
  try {
    open_source(*blob);
    if (blob->extracted_file) {
      blob->extracted_file->read_at(offset, output);
    } else {
      read_unextracted_blob(*blob, offset, output, kTotalBatchCount / download_count);
    }
  } catch (const Error&) {
    // The next read finds the blob locally if it has been hydrated by then.
    close_blobs_if([&](const Blob& other) { return &other == blob.get(); });
    throw;
  }
}

void OpenLargeBlobs::close_idle_blobs() {
  close_blobs_if([](const Blob& blob) { return Clock::now() - blob.last_read_time > kIdleTime; });
  buffers_.clear();
}

void OpenLargeBlobs::open_source(Blob& blob) {
  const std::scoped_lock blob_lock(blob.mutex);
  if (blob.extracted_file || blob.remote_reader) {
    return;
  }
  close_excess_blobs();
  const auto set_extracted = [&](bool is_extracted) {
    const std::scoped_lock lock(mutex_);
    blob.is_extracted = is_extracted;
  };
  try {
    if (objects_.try_read_header(blob.id)) {
      set_extracted(true);
      blob.extracted_file = extract_stored_blob(blob);
      return;
    }
  } catch (const Error& error) {
    // Chunks need neither disk space nor an intact local copy.
    spdlog::warn("cannot extract blob {}, so it is read as chunks: {}", blob.id.to_hex(),
                 error.what());
    blob.is_stored = error.get_code() == ErrorCode::io_failure;
    set_extracted(false);
  }
  blob.remote_reader.emplace(fetcher_.get_context(), blob.id, blob.size, buffers_);
}

// The cluster lacks a blob that was never pushed. Then each window costs a pass over the whole
// blob.
void OpenLargeBlobs::read_unextracted_blob(Blob& blob, uint64_t offset, MutableByteView output,
                                           size_t batch_count) const {
  std::unique_lock lock(blob.mutex);
  if (blob.window.empty()) {
    const bool is_stored = blob.is_stored;
    lock.unlock();
    try {
      blob.remote_reader->read_at(offset, output, batch_count);
      return;
    } catch (const Error&) {
      if (!is_stored) {
        throw;
      }
    }
    lock.lock();
  }
  if (offset < blob.window_offset ||
      offset + output.size() > blob.window_offset + blob.window.size()) {
    // It starts before `offset`, because reads ahead arrive in any order.
    const uint64_t begin = offset - std::min(offset, kWindowBytes / 8);
    const uint64_t end = std::max(begin + kWindowBytes, offset + output.size());
    Bytes window;
    uint64_t position = 0;
    CallbackSink sink([&](ByteView data) {
      const uint64_t first = std::max(position, begin);
      if (const uint64_t last = std::min(position + data.size(), end); first < last) {
        window += data.substr(first - position, last - first);
      }
      position += data.size();
    });
    objects_.read_to_sink(blob.id, sink);  // It verifies the hash.
    check_mounted_blob(blob.id, blob.size, blob.id, position);
    blob.window = std::move(window);
    blob.window_offset = begin;
  }
  blob.window.copy(output.data(), output.size(), offset - blob.window_offset);
}

// A pack has no random access, and a part of a blob cannot be verified.
File OpenLargeBlobs::extract_stored_blob(const Blob& blob) const {
  File file = File::create_anonymous(temporary_directory_);
  git::Hasher hasher(objects_.get_algorithm(), git::ObjectType::blob, blob.size);
  CallbackSink sink([&](ByteView data) {
    hasher.write(data);
    file.write(data);
  });
  objects_.read_to_sink(blob.id, sink);
  check_mounted_blob(blob.id, blob.size, hasher.finish(), file.get_size());
  return file;
}

// A remote reader holds memory and is cheap to open again. An extracted file is the opposite, so
// those may take half of the space that would be free without them.
void OpenLargeBlobs::close_excess_blobs() {
  std::error_code error;
  const uint64_t free_bytes = space(temporary_directory_, error).available;
  const Clock::time_point now = Clock::now();
  size_t kept_count = 0;
  uint64_t extracted_bytes = 0;
  close_blobs_if([&](const Blob& blob) {
    const bool is_needed = blob.is_extracted ? blob.served_bytes < blob.size && !error &&
                                                   extracted_bytes + blob.size <= free_bytes
                                             : blob.is_downloading(now);
    if (kept_count >= (is_needed ? kMaxOpenBlobCount : kMinOpenBlobCount)) {
      return true;
    }
    ++kept_count;
    extracted_bytes += blob.is_extracted ? blob.size : 0;
    return false;
  });
}

void OpenLargeBlobs::close_blobs_if(absl::FunctionRef<bool(const Blob&)> should_close) {
  BlobList closed;  // Destroyed without the mutex, since a reader waits for its threads.
  const std::scoped_lock lock(mutex_);
  for (auto position = blobs_.begin(); position != blobs_.end();) {
    const auto current = position++;
    if (should_close(**current)) {
      closed.splice(closed.end(), blobs_, current);
    }
  }
}

void check_mounted_blob(const git::ObjectId& expected_id, uint64_t expected_size,
                        const git::ObjectId& actual_id, uint64_t actual_size) {
  if (actual_size != expected_size && actual_id == expected_id) {
    throw WrongSizeError(expected_id, expected_size, actual_size);
  }
  if (actual_id != expected_id) {
    throw Error(ErrorCode::corruption, "the local copy of blob {} is damaged", expected_id);
  }
}

}  // namespace weir::client
