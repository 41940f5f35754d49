#include "client/large_files/download.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <ranges>

#include "client/host_store/host_store.h"
#include "client/host_store/stored_pieces.h"
#include "client/large_files/chunk_collector.h"
#include "client/large_files/manifest_download.h"
#include "client/large_files/reflink_stream.h"
#include "client/store/pack_reader.h"
#include "git/chunking/chunk.h"
#include "platform/ordered_stages.h"
#include "platform/threads.h"
#include "wire/large_files.h"

namespace weir::client {
namespace {

// A download holds about three times kBatchBytes for each thread. Its 24 MiB in flight fill a
// 2 Gbit/s link at a round trip of 80 ms.
constexpr size_t kMaxThreadsPerBlob = 12;
constexpr size_t kMaxThreadsInTotal = 16;
// Each needs a connection to a node.
constexpr size_t kManifestThreadCount = 2;

size_t count_threads(uint64_t blob_size) {
  return std::clamp<size_t>(blob_size / kBatchBytes, 1, kMaxThreadsPerBlob);
}

// Whether over a tenth of its chunks are in `earlier_chunks`, to which it then adds them.
bool repeats_chunks(const git::Manifest& manifest,
                    absl::flat_hash_set<git::ObjectId>& earlier_chunks) {
  const auto ids = std::views::transform(manifest.chunks, &git::ChunkReference::id);
  size_t repeated_count = 0;
  for (const git::ChunkReference& chunk : manifest.chunks) {
    repeated_count += earlier_chunks.count(chunk.id);
  }
  earlier_chunks.insert(ids.begin(), ids.end());
  return repeated_count * 10 > manifest.chunks.size();
}

std::unique_ptr<BlobStream> open_stream(FetchContext& context, const LargeBlobRequest& request) {
  std::unique_ptr<BlobStream> stream = request.open_stream ? request.open_stream() : nullptr;
  StoredChunks* stored = get_stored_chunks(context);
  return stream && stored != nullptr
             ? share_blocks(std::move(stream), *stored, request.blob, request.base_id)
             : std::move(stream);
}

// The chunks go straight into their file, so a second write serves only other workspaces.
bool should_store_pieces(const FetchContext& context) {
  return context.host_store && !context.keeps_copies() &&
         StoredPieces(context.host_store->get_directory()).has_several_workspaces();
}

// Covers the bytes that the blob's hash does not: the headers, and the padding of the zlib stream.
// `pack` has one entry.
bool has_intact_encoding(const Pack& pack) {
  const ByteView data = pack.get_data();
  return data.starts_with(git::encode_pack_header(1)) &&
         git::compute_entry_crc(data.substr(git::kPackHeaderSize)) == pack.get_index().get_crc(0);
}

// Verifies the blob in another workspace's pack, and hard-links that pack.
bool try_link_stored_blob(FetchContext& context, const ObjectStore& store,
                          const LargeBlobRequest& request, TransferProgress& progress) {
  const git::ObjectId& id = request.blob.id;
  StoredChunks& stored = *get_stored_chunks(context);
  const PackPointer pack = stored.open_pack(id);
  if (!pack || !can_link_pack(*pack, store)) {
    return false;
  }
  if (!has_intact_encoding(*pack)) {
    stored.remove_blob(id);
    return false;
  }
  const std::unique_ptr<BlobStream> stream = open_stream(context, request);
  git::Hasher hasher(id.get_algorithm(), git::ObjectType::blob, request.blob.size);
  CallbackSink sink([&](ByteView content) {
    hasher.write(content);
    if (stream) {
      stream->write(content);
    }
    progress.add_finished_content(content.size());
  });
  try {
    PackReader(id.get_algorithm(), 0).read_to_sink(*pack, pack->get_index().get_offset(0), sink);
  } catch (const Error& error) {
    if (error.get_code() == ErrorCode::io_failure) {
      throw;  // The pack is mapped, so this is a write to the working tree.
    }
    stored.remove_blob(id);
    return false;
  }
  if (hasher.finish() != id) {
    stored.remove_blob(id);
    return false;
  }
  if (!try_link_pack(*pack, store)) {
    return false;
  }
  if (stream) {
    stream->commit();
  }
  return true;
}

// Takes its buffers from a pool on first use, and returns them when it is destroyed.
struct PooledBatch : ChunkCollector::Batch {
  PooledBatch() = default;
  PooledBatch(PooledBatch&&) = delete;
  ~PooledBatch() {
    if (pool != nullptr) {
      pool->return_batch(std::move(*this));
    }
  }

  void take_buffers(BatchBufferPool& source) {
    if (std::exchange(pool, &source) == nullptr) {
      static_cast<ChunkCollector::Batch&>(*this) = source.take_batch();
      content.reserve(kBatchBytes);
    }
  }

  BatchBufferPool* pool = nullptr;
};

}  // namespace

LargeBlobDownloader::LargeBlobDownloader(FetchContext& context, const ObjectStore* store,
                                         TransferProgress& progress)
    : context_(context), store_(store), progress_(progress), buffers_(kMaxThreadsInTotal) {}

git::Manifest LargeBlobDownloader::take_manifest(const git::ObjectId& id) {
  std::unique_lock lock(mutex_);
  auto entry = manifests_.extract(id);
  lock.unlock();
  return entry ? std::move(entry.mapped()) : download_manifest(context_.remote, id);
}

void LargeBlobDownloader::keep_manifest(const git::ObjectId& id, git::Manifest manifest) {
  const std::scoped_lock lock(mutex_);
  manifests_[id] = std::move(manifest);
}

std::optional<PreviousVersion> LargeBlobDownloader::open_previous_version(
    const LargeBlobRequest& request, bool keeps_manifest) {
  const StoredChunks* stored = get_stored_chunks(context_);
  if (!request.base_id || (stored != nullptr && stored->open_pack(*request.base_id))) {
    return std::nullopt;  // The chunks of a stored pack are encoded already.
  }
  std::optional<File> file = request.open_base_file ? request.open_base_file() : std::nullopt;
  if (!file || file->get_size() <= git::kMaxUnchunkedBlobBytes) {
    return std::nullopt;
  }
  try {
    git::Manifest manifest = take_manifest(*request.base_id);
    PreviousVersion previous(std::move(*file), manifest);
    if (keeps_manifest) {
      keep_manifest(*request.base_id, std::move(manifest));
    }
    return previous;
  } catch (const Error&) {
    return std::nullopt;  // The base is local, has expired or is not chunked.
  }
}

std::vector<Bytes> LargeBlobDownloader::list_shared_requests(const LargeBlobRequest& request) {
  const git::ObjectId& id = request.blob.id;
  StoredChunks* stored = get_stored_chunks(context_);
  if ((stored != nullptr && stored->open_pack(id)) ||
      (store_ != nullptr && PartialDownload::exists(*store_, id))) {
    return {};
  }
  git::Manifest manifest;
  try {
    manifest = take_manifest(id);
  } catch (const Error& error) {
    if (is_outage(error.get_code())) {
      throw;
    }
    return {};  // download() reports it.
  }
  const std::optional<PreviousVersion> previous =
      open_previous_version(request, /*keeps_manifest=*/true);
  std::vector<Bytes> bodies =
      ChunkCollector(context_, manifest,
                     {.stored = stored, .previous = previous ? &*previous : nullptr}, progress_)
          .list_shared_requests();
  keep_manifest(id, std::move(manifest));
  return bodies;
}

std::unique_ptr<Prefetch> LargeBlobDownloader::prefetch(
    std::span<const LargeBlobRequest> requests) {
  if (requests.empty() || !context_.find_tracker_affinity()) {
    return nullptr;
  }
  manifests_.clear();
  if (StoredChunks* stored = get_stored_chunks(context_)) {
    stored->refresh_packs(requests.front().blob.id.get_algorithm());
  }
  std::vector<std::vector<Bytes>> bodies_by_blob(requests.size());
  run_on_threads(requests.size(), kManifestThreadCount, [&](size_t index) {
    bodies_by_blob[index] = list_shared_requests(requests[index]);
  });
  std::vector<RemoteRequest> chunk_requests;
  absl::flat_hash_set<git::ObjectId> earlier_chunks;
  for (size_t index = 0; index < requests.size(); ++index) {
    const auto manifest = manifests_.find(requests[index].blob.id);
    // The host store may have the chunks of an earlier blob by the time that this one needs them.
    if (manifest != manifests_.end() && !repeats_chunks(manifest->second, earlier_chunks)) {
      std::ranges::transform(bodies_by_blob[index], std::back_inserter(chunk_requests),
                             make_chunk_request);
    }
  }
  return context_.prefetch(std::move(chunk_requests));
}

bool LargeBlobDownloader::download_chunks(const LargeBlobRequest& request,
                                          const git::Manifest& manifest, bool checks_each_chunk) {
  const auto& [id, size] = request.blob;
  if (manifest.compute_blob_size() != size) {
    return false;
  }
  std::optional<PreviousVersion> previous =
      open_previous_version(request, /*keeps_manifest=*/false);
  const std::unique_ptr<BlobStream> stream = open_stream(context_, request);
  StoredChunks* stored = get_stored_chunks(context_);
  // Without a pack, the collector locks and stores each batch.
  const std::optional<File> chunk_lock =
      store_ != nullptr ? lock_chunks(context_, manifest.chunks, {}) : std::nullopt;
  std::optional<PartialDownload> partial;
  std::optional<BlobPack> pack;
  if (store_ != nullptr) {
    partial.emplace(*store_, id, size);
    pack.emplace(partial->get_file(), id.get_algorithm(), size);
  }
  const ChunkShortcuts shortcuts{.trusts_downloads = !checks_each_chunk,
                                 .trusts_previous = !checks_each_chunk && previous &&
                                                    previous->has_size_of_blob() &&
                                                    request.trusts_base_file(),
                                 .omits_encoded = !pack};
  const ChunkCollector collector(context_, manifest,
                                 {.partial = partial ? &*partial : nullptr,
                                  .stored = stored,
                                  .previous = previous ? &*previous : nullptr,
                                  .adds_to_stored = !pack && context_.keeps_copies(),
                                  .stores_pieces = !pack && should_store_pieces(context_)},
                                 progress_, shortcuts);
  const std::vector<size_t> boundaries = find_batch_boundaries(manifest);
  std::vector<uint32_t> encoded_sizes;
  git::Hasher hasher(id.get_algorithm(), git::ObjectType::blob, size);

  const auto collect = [&](size_t index, PooledBatch& batch) {
    batch.take_buffers(buffers_);
    collector.collect_batch(boundaries[index], boundaries[index + 1], batch);
  };
  const auto hash_content = [&](const ChunkBatch& batch) {
    hasher.write(batch.content);
    progress_.add_finished_content(batch.content.size());
  };
  const auto stream_content = [&](const ChunkBatch& batch) {
    if (stream) {
      stream->write(batch.content);
    }
    if (stream && previous) {
      previous->release_pages(batch.content.size());
    }
  };
  const size_t batch_count = boundaries.size() - 1;
  if (pack) {
    const auto write_encoded = [&](const ChunkBatch& batch) {
      pack->write_encoded(batch);
      partial->record_batch(batch);
      std::ranges::copy(batch.encoded_sizes, std::back_inserter(encoded_sizes));
    };
    run_ordered_stages<PooledBatch>(
        batch_count, count_threads(size), collect,
        {write_encoded, [&](const ChunkBatch& batch) { pack->compute_checksums(batch); },
         [&](const ChunkBatch& batch) { pack->hash_encoded(batch); }, hash_content,
         stream_content});
  } else {
    run_ordered_stages<PooledBatch>(batch_count, count_threads(size), collect,
                                    {hash_content, stream_content});
  }

  if (hasher.finish() != id) {
    return false;
  }
  if (stored != nullptr) {
    stored->add_manifest(id, manifest);
  }
  if (pack) {
    const Path path = pack->publish(*store_, id, /*is_promisor=*/true);
    partial->finish();
    if (stored != nullptr) {
      stored->add_pack(id, path, BlobPack::get_chunks_offset(size), encoded_sizes);
    }
  }
  if (stream) {
    stream->commit();
  }
  return true;
}

// The blob's hash covers every chunk, so their own ids are needed only to find a wrong one. A wrong
// or outdated manifest may name a chunk that does not exist.
bool LargeBlobDownloader::try_download(const LargeBlobRequest& request,
                                       const git::Manifest& manifest) {
  try {
    return download_chunks(request, manifest, /*checks_each_chunk=*/false) ||
           download_chunks(request, manifest, /*checks_each_chunk=*/true);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::not_found) {
      throw;
    }
    return false;
  }
}

bool LargeBlobDownloader::try_use_host_store(const LargeBlobRequest& request) {
  StoredChunks* stored = get_stored_chunks(context_);
  if (stored == nullptr) {
    return false;
  }
  if (store_ != nullptr && try_link_stored_blob(context_, *store_, request, progress_)) {
    return true;
  }
  stored->refresh_packs(request.blob.id.get_algorithm());
  const std::optional<git::Manifest> manifest = stored->find_manifest(request.blob.id);
  return manifest && try_download(request, *manifest);
}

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

  const std::optional<File> download_lock =
      context_.host_store == nullptr
          ? std::nullopt
          : context_.host_store->get_locks().lock_key("blob " + request.blob.id.to_hex());
  if (try_use_host_store(request)) {
    return;
  }
  context_.remote.discover_nodes();
  context_.remote.run_operation(
      [&](bool /*is_repeated*/) {
        const git::Manifest manifest = take_manifest(request.blob.id);
        if (!try_download(request, manifest)) {
          throw Error(ErrorCode::corruption, "the chunks received for blob {} do not match its id",
                      request.blob.id);
        }
      },
      [](const Error& error) {
        return error.get_code() == ErrorCode::corruption ? RetryAction::other_node
                                                         : RetryAction::none;
      });
}

}  // namespace weir::client
