#pragma once

#include "client/host_store/download_locks.h"
#include "client/host_store/stored_chunks.h"
#include "client/large_files/local_chunks.h"
#include "client/sources/fetch_context.h"
#include "client/transport/progress.h"

namespace weir::client {

// The content of one request for chunks.
inline constexpr uint64_t kBatchBytes = 2 * kMebibyte;

// Returns the end of the longest batch that starts at the chunk with index `begin`.
size_t find_batch_end(const git::Manifest& manifest, size_t begin);

// Returns the index of the first chunk of each batch, and then the number of chunks.
std::vector<size_t> find_batch_boundaries(const git::Manifest& manifest);

// The result points into `body`, which is an encoded wire::IdList.
RemoteRequest make_chunk_request(ByteView body);

// Null if `context` has no host store.
StoredChunks* get_stored_chunks(const FetchContext& context);

// Takes the host store's download lock for `chunks`, and finds the packs that were added meanwhile.
std::optional<File> lock_chunks(const FetchContext& context,
                                std::span<const git::ChunkReference> chunks,
                                const DownloadTimeouts& timeouts);

// Where chunks are sought before they are downloaded, in this order. Each may be null.
struct LocalChunkSources {
  const PartialDownload* partial = nullptr;
  StoredChunks* stored = nullptr;
  const PreviousVersion* previous = nullptr;
  bool adds_to_stored = false;  // Whether `stored` gets the downloaded chunks.
  bool stores_pieces = false;   // Whether the host store gets whole responses instead.
};

// The work that a caller can do without.
struct ChunkShortcuts {
  // These two are for a caller that hashes the whole blob: the chunks that are downloaded, or that
  // are read from the previous version, are not checked against their ids.
  bool trusts_downloads = false;
  bool trusts_previous = false;
  bool omits_encoded = false;  // A batch gets only its `content`.
};

// Collects verified chunks of one blob, each from the cheapest source that has it. Thread-safe.
class ChunkCollector {
 public:
  struct Batch : ChunkBatch {
    Bytes response;  // Scratch space.
  };

  // The arguments must outlive it.
  ChunkCollector(FetchContext& context, const git::Manifest& manifest,
                 const LocalChunkSources& sources, TransferProgress& progress,
                 const ChunkShortcuts& shortcuts = {})
      : context_(context),
        manifest_(manifest),
        sources_(sources),
        progress_(progress),
        shortcuts_(shortcuts) {}

  // Fills `batch` with the chunks from index `begin` to `end`, with at most one request.
  void collect_batch(size_t begin, size_t end, Batch& batch) const;
  // Predicts, without reading a chunk, the bodies of the requests that other hosts can answer when
  // all batches of find_batch_boundaries() are collected. It ignores a partial download.
  std::vector<Bytes> list_shared_requests() const;

 private:
  struct Slot;

  // Appends the encoded chunk to `encoded` if a local file has it.
  void find_locally(size_t index, Slot& slot, Bytes& encoded) const;
  // The slots then point into the result, or into `response`.
  std::shared_ptr<const MappedFile> download_absent(std::span<Slot> slots, Bytes& response) const;

  FetchContext& context_;
  const git::Manifest& manifest_;
  const LocalChunkSources sources_;
  TransferProgress& progress_;
  const ChunkShortcuts shortcuts_;
};

}  // namespace weir::client
