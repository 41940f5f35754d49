#include "client/large_files/download.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "client/large_files/chunk_collector.h"
#include "git/chunking/chunk.h"
#include "util/ordered_stages.h"
#include "wire/large_files.h"

namespace weir::client {
namespace {

// A download holds about three times kBatchBytes for each thread. Its 24 MiB in flight fill a
// 2 Gbit/s link at a round trip of 80 ms.
constexpr uint64_t kBatchBytes = 2 * kMebibyte;
constexpr size_t kMaxThreadsPerBlob = 12;
constexpr size_t kMaxThreadsInTotal = 16;
// A further attempt follows a manifest that turned out to be wrong, or outdated by expiry.
constexpr int kMaxAttempts = 3;

size_t count_threads(uint64_t blob_size) {
  return std::clamp<size_t>(blob_size / kBatchBytes, 1, kMaxThreadsPerBlob);
}

git::Manifest download_manifest(Remote& remote, const git::ObjectId& id) {
  git::Manifest manifest;
  Bytes buffer;
  remote.download({fmt::format("{}/{}", wire::kManifestEndpoint, id)}, buffer, [&](ByteView body) {
    wire::BlobList list = wire::BlobList::decode(body);
    if (list.blobs.size() != 1 || list.blobs.front().id != id) {
      throw Error(ErrorCode::corruption, "received the wrong manifest for blob {}", id);
    }
    manifest = std::move(list.blobs.front().manifest);
  });
  return manifest;
}

std::optional<PreviousVersion> open_previous_version(Remote& remote,
                                                     const LargeBlobRequest& request) {
  std::optional<File> file =
      request.base_id && request.open_base_file ? request.open_base_file() : std::nullopt;
  if (!file || file->get_size() <= git::kMaxUnchunkedBlobBytes) {
    return std::nullopt;
  }
  try {
    return PreviousVersion(std::move(*file), download_manifest(remote, *request.base_id));
  } catch (const Error&) {
    return std::nullopt;  // The base is local, has expired or is not chunked.
  }
}

// Returns the index of the first chunk of each batch, and then the number of chunks.
std::vector<size_t> find_batch_boundaries(const git::Manifest& manifest) {
  std::vector<size_t> boundaries;
  uint64_t size = 0;
  for (size_t index = 0; index < manifest.chunks.size(); ++index) {
    const uint64_t chunk_size = manifest.chunks[index].size;
    if (index == 0 || size + chunk_size > kBatchBytes ||
        index - boundaries.back() == wire::kMaxChunksPerRequest) {
      boundaries.push_back(index);
      size = 0;
    }
    size += chunk_size;
  }
  boundaries.push_back(manifest.chunks.size());
  return boundaries;
}

// Returns false if the chunks of `manifest` are not the blob.
bool try_download(Remote& remote, const ObjectStore* store, const LargeBlobRequest& request,
                  const git::Manifest& manifest, TransferProgress& progress) {
  const auto& [id, size] = request.blob;
  if (manifest.compute_blob_size() != size) {
    return false;
  }
  const std::optional<PreviousVersion> previous = open_previous_version(remote, request);
  const std::unique_ptr<BlobStream> stream = request.open_stream ? request.open_stream() : nullptr;
  std::optional<PartialDownload> partial;
  std::optional<BlobPack> pack;
  if (store != nullptr) {
    partial.emplace(*store, id, size);
    pack.emplace(partial->get_file(), id.get_algorithm(), size);
  }
  const ChunkCollector collector(remote, manifest, partial ? &*partial : nullptr,
                                 previous ? &*previous : nullptr, progress);
  const std::vector<size_t> boundaries = find_batch_boundaries(manifest);
  git::Hasher hasher(id.get_algorithm(), git::ObjectType::blob, size);

  const auto collect = [&](size_t index, ChunkCollector::Batch& batch) {
    // Growing in steps would leave freed buffers behind.
    for (Bytes* buffer : {&batch.content, &batch.encoded, &batch.response}) {
      buffer->reserve(kBatchBytes + git::kMaxChunkBytes);
    }
    collector.collect_batch(boundaries[index], boundaries[index + 1], batch);
  };
  const auto hash_content = [&](const ChunkBatch& batch) {
    hasher.write(batch.content);
    progress.add_finished_content(batch.content.size());
  };
  const auto stream_content = [&](const ChunkBatch& batch) {
    if (stream) {
      stream->write(batch.content);
    }
  };
  const size_t batch_count = boundaries.size() - 1;
  if (pack) {
    const auto write_encoded = [&](const ChunkBatch& batch) {
      pack->write_encoded(batch);
      partial->record_batch(batch);
    };
    run_ordered_stages<ChunkCollector::Batch>(
        batch_count, count_threads(size), collect,
        {write_encoded, [&](const ChunkBatch& batch) { pack->compute_checksums(batch); },
         [&](const ChunkBatch& batch) { pack->hash_encoded(batch); }, hash_content,
         stream_content});
  } else {
    run_ordered_stages<ChunkCollector::Batch>(batch_count, count_threads(size), collect,
                                              {hash_content, stream_content});
  }

  if (hasher.finish() != id) {
    return false;
  }
  if (pack) {
    pack->publish(*store, id, /*is_promisor=*/true);
    partial->finish();
  }
  if (stream) {
    stream->commit();
  }
  return true;
}

}  // namespace

void LargeBlobDownloader::download(const LargeBlobRequest& request) {
  progress_.add_expected_content(request.blob.size);
  const size_t thread_count = count_threads(request.blob.size);
  std::unique_lock lock(mutex_);
  threads_released_.wait(lock,
                         [&] { return used_thread_count_ + thread_count <= kMaxThreadsInTotal; });
  used_thread_count_ += thread_count;
  lock.unlock();
  const absl::Cleanup release_threads = [&] {
    lock.lock();
    used_thread_count_ -= thread_count;
    threads_released_.notify_all();
  };

  remote_.discover_nodes();
  for (int attempt = 0; attempt < kMaxAttempts; ++attempt) {
    const git::Manifest manifest = download_manifest(remote_, request.blob.id);
    try {
      if (try_download(remote_, store_, request, manifest, progress_)) {
        return;
      }
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::not_found) {
        throw;
      }
    }
    remote_.avoid_preferred_node();
  }
  throw Error(ErrorCode::corruption, "the chunks received for blob {} do not match its id",
              request.blob.id);
}

}  // namespace weir::client
