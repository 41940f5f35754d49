#pragma once

#include "client/fetch/progress.h"
#include "client/large_files/local_chunks.h"
#include "client/transport/remote.h"

namespace weir::client {

// Collects verified chunks of one blob, each from the cheapest source that has it. Thread-safe.
class ChunkCollector {
 public:
  struct Batch : ChunkBatch {
    Bytes response;  // Scratch space.
  };

  // The arguments must outlive it. The pointers may be null.
  ChunkCollector(Remote& remote, const git::Manifest& manifest, const PartialDownload* partial,
                 const PreviousVersion* previous, TransferProgress& progress)
      : remote_(remote),
        manifest_(manifest),
        partial_(partial),
        previous_(previous),
        progress_(progress) {}

  // Fills `batch` with the chunks from index `begin` to `end`, with at most one request.
  void collect_batch(size_t begin, size_t end, Batch& batch) const;

 private:
  struct Slot;

  // Appends the encoded chunk to `encoded` if a local file has it.
  void find_locally(size_t index, Slot& slot, Bytes& encoded) const;
  void download_absent(std::span<Slot> slots, Bytes& response) const;

  Remote& remote_;
  const git::Manifest& manifest_;
  const PartialDownload* partial_;
  const PreviousVersion* previous_;
  TransferProgress& progress_;
};

}  // namespace weir::client
